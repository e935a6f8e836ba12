# 13503: an observer keeps a rotation that has ended, and gives the retired key's blocks

Status: fixed

Found by a model testing the fix of [bug 13202](13202-retired-key-leads-again.md), which covers only nodes that have the setting `rotation` themselves.

**Trigger.** An observer follows a member of a chain with `rotation`. A schedule file replaces the leaders, and then runs out. The retired key signs the next slots.

**How it showed.** The member took none of those blocks. The observer stayed ready, and delivered all three.

**Cause.** The observer had stored the rotation's leaders for two epochs ahead. When its upstream's schedule shrank, the slots that it no longer named stayed in the observer's store.

**Fix.** An upstream that names other leaders than it did before takes back those that it no longer names. The observer revokes them before it stores the correction, so a crash between the two loses no evidence. A second upstream that is told later shows the same by coming round to the stored leaders. Observers of observers follow by the same rule.

**Options that lost.**

| Rule | Why not |
| --- | --- |
| Revoke whatever a ready upstream no longer names | A wiped upstream that has been given only the current epoch would cost its observers the next one. An upstream whose schedule has run out is not ready, so an observer that was down meanwhile would keep the old leaders. |
| The upstream says where its rotation ended | It needs a new question, and misses an operator who takes `rotation` out of the config or corrects a wrong file by a shorter one. |

**What it leaves.** While any trusted upstream still names the retired key, the observer takes its blocks, as that upstream does. An observer that stored the correction under an earlier release sees no change of mind, so the upgrade has a step for it.

**Tests.** `observer_keeps_ended_rotation.py`, and `an_upstream_that_replaces_its_leaders_takes_back_the_rest_and_a_wiped_one_does_not`.
