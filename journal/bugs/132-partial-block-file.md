# 132: `history --out` and `fetch --out` leave a partial file under a block's name

Status: fixed

**Found by** a model testing the clients.

**How it showed.** On a disk that filled, `1003.block` had 90,112 bytes and `1004.block` none. A good earlier copy was emptied.

## Cause

They wrote in place, and never synced.

## Fix

One function now writes these files and the peer list: to a hidden file, which is synced and renamed, and then the folder is synced. A pipe or a device is written in place. `init` syncs its folder too.

## Tests

`a_block_file_is_written_whole_or_not_at_all` failed before the fix.

Scripts that pass on real processes: `out_leaves_partial_block`.

## Cost

Two syncs for each file, and the folder must be writable.

## What the fix broke

A model testing it found that `peers import --out`, run as root, left a list of mode 0640 that was root's, so the node could not start. The new file now gets the old one's owner. `a_replaced_file_keeps_its_owner_and_mode` tests that, when run as root.
