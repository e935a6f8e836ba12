# 13952: the next schedule brings back a rotation that has ended

Status: fixed

Found by a model testing the fix of [bug 13951](13951-a-stored-tip-brings-back-a-rotation.md). The fix of bug 13502 caused it.

**Trigger.** A schedule ends `rotation`, has blocks, and runs out. The operator replaces its file by one that begins at a future slot.

**How it showed.** `MayLead` said yes to the retired key, on a parent from before the schedule. The schedule's confirmed blocks left History, and `status` passed.

**Cause.** The node took other leaders that are all still to come for a corrected mistake. A schedule that has run out leaves the same files.

**Fix.** The end is a mistake only if the rotation's leaders have signed the log's newest blocks from that slot on. A log that can't be read takes nothing back.

**Cost.** To take back a schedule that has had a block, start once with no other leaders at all.

**Test.** `a_rotation_stays_ended_if_a_schedule_that_has_had_a_block_is_replaced_by_a_later_one`.
