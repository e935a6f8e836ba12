# 107: old logs count as room for the log

Status: open

Found by a model testing the operator's tools.

**Trigger.** The data folder holds an `old-N/` from `log reset`.

**How it showed.** `doctor` and `init` count it as free room.

**Cause, by reading.** Every file under the data folder counts as the log's (keelway/src/commands/log_room.rs).

**Proposed fix.** Count only `log/` and `slots/`. Nobody has tried it yet.

**Test.** `room_counts_other_files.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
