# 107: `doctor` and `init` count `old-N/` as room for the log

Status: fixed

**Found by** a model testing the operator's tools.

**How it showed.** With 40 MiB free and 360 MiB in `old-1/`, `doctor` passed a log of 300 MiB.

## Cause

They added everything under the data folder to the free room.

## Fix

Only `log/` and `slots/` count.

## Tests

`an_old_log_is_no_room_for_the_new_one` failed before the fix.

Scripts that pass on real processes: `room_counts_other_files`.

## Cost

None.
