# 363: `status` says that a restart is safe, though it would lose the schedule or a takeover

Status: fixed

**Found by** a model testing the operator's tools.

**How it showed.** The next epoch was saved over the present one's file, and the node reloaded. After the restart that `status` called safe, no block came. By reading, it also said safe while a takeover was not stored.

## Cause

The verdict went by what the running node knows, and not by what a start would find.

## Fix

A reload notes the coming slots whose leaders neither a file nor the host has, and logs a warning. A restart is not safe until the tip has passed them, or a reload finds them again. Nor is it while a takeover is not durable.

## Tests

`a_restart_is_not_called_safe_while_no_file_has_the_leaders_of_coming_slots` failed before the fix. So did a new check in the test of a takeover that can't be stored. The script `status_slips` with `case=schedule` passes on real processes.

## Cost

A reload looks up each coming slot once. A file that is replaced without a reload goes unnoticed.
