# 360: a reload does not unload a wrong schedule file that was deleted

Status: fixed

**Found by** a model testing the operator's tools.

**How it showed.** A wrong file for expired slots was loaded, deleted, and the node reloaded. The log's blocks of those slots stayed hidden, and History said `not_found`, until a restart.

## Cause

The node kept a deleted file's leaders for 65,536 slots after they had expired, for an outage that was yet to be found. The manual said that they stay only until they expire.

## Fix

After a reload the node has the schedule that a start would have, and the slots that have not expired.

## Tests

`a_reload_unloads_the_expired_slots_of_a_deleted_file` failed before the fix. On real processes, `schedule_slips` with `seed=2` now has History give all blocks after the deletion. It still exits 1, as before, for a `gap` with `maybe_had` at a later restart, which the manual allows.

## Cost

A node no longer fills an outage in the slots of a file that was deleted early. It did not after a restart either, and the manual says to keep the last epoch's file.
