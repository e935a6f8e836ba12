# 3044: `Follow` gives a `block` that is not logged, to spare a subscriber's place

Status: open

Found by a model testing the fix of [2010](2010-catching-up-trims-unread-events.md), whose cost it is.

**How it shows.** A subscriber left off near the oldest part of a full log. After a restart, a follower got 12 ancestors, and after a kill the log had none of them. Their bytes were right.

**Cause.** To log them would trim events that the subscriber is promised. The contract lets a `block` go unlogged only if it is trimmed, conflicted or another version.

| Design | What it costs |
| --- | --- |
| Log them (6c29d806) | The subscriber loses events. That is bug 2010. |
| Hold them until there is room | The validator stalls for up to 30 s after a start, and for as long as a connected subscriber does not read. Built in 0efe4279, and removed for [bug 4204](4204-stalled-subscriber-holds-follower.md). |
| Give them unlogged, checked whole | A node that crashes must fetch them again. This is the present one. |

**A fix to try.** Keep such an ancestor in a synced file beside the log until there is room.

**Test.** `idle_subscriber_makes_blocks_undurable.py`.
