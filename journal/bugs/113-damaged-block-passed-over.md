# 113: History leaves out a damaged block that has no child

Status: fixed

Found by a model that tried the suspected faults.

## How it showed

One bit of a fork block flipped. History passed over its slot and exited 0, while fetch named the damage (`history_omits_damaged_fork.py`).

## Cause

The node turned the damage into "not found", which History takes for a false listing.

## The fix

A fetch now says `Damaged`. If no peer has the block, it is a gap with its id and the reason `damaged_log`.

## Tests and runs

`a_damaged_block_without_a_child_is_a_gap_unless_a_peer_has_it` fails with the planted fault `a-damaged-block-is-passed-over`. The script passes.

## Cost

None.
