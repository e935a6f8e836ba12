# 13503: an observer keeps a rotation that has ended, and gives the retired key's blocks

Status: open

Found by a model testing the fix of [bug 13202](13202-retired-key-leads-again.md), which covers only nodes that have the setting `rotation` themselves.

**Trigger.** An observer follows a member of a chain with `rotation`. A schedule file replaces the leaders, and then runs out. The retired key signs the next slots.

**How it shows.** `observer_keeps_ended_rotation.py`. The member takes none of those blocks. The observer stays ready, and delivers all three.

**Cause.** The observer has stored the rotation's leaders for two epochs ahead. When its upstream's schedule shrinks, the slots that it no longer names stay in the observer's store.

**A fix, not tried.** An observer revokes the leaders above the last slot that the upstream which gave them now names. It must not do so for an upstream that has only lost its disk, and has yet to be given its epochs again.
