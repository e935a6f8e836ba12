# 362: `status` shows an empty log while a start waits on a full disk

Status: fixed

**Found by** a model testing the core.

**How it showed.** `next_seq` and the log's size were 0, though the log had events.

## Cause

Only a commit set them, and on a full disk the first one waits.

## Fix

They begin with the values of the log as it was opened.

## Tests

`the_status_describes_the_log_before_a_start_has_written_to_it` failed before the fix.

## Cost

None.
