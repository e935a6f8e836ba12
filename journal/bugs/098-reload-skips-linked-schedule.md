# 98: `reload` says yes and skips a linked schedule

Status: fixed

**Found by** a model following up leads from reading.

**How it showed.** `leaders@0.json` and a new `leaders@1020.json` were links to one RPC reply. `reload` exited 0, and no block of the new epoch came until a restart.

## Cause

A reload skips a file whose device, inode, size and time it knows. But a reply takes its first slot from the file's name, so one inode can be several schedules.

## Fix

The name is part of what a file is known by. Nothing else but its bytes goes into a schedule.

## Tests

`a_reload_reads_one_reply_again_under_another_epochs_name` failed before the fix. The script `reload_skips_linked_schedule` passes.

## Cost

None.
