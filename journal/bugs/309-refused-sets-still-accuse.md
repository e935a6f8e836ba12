# 309: a stranger's conflict still accuses the honest leader

Status: fixed

**Found by** a model testing upgrades and the operator's tools.

**How it showed.** Under a wrong schedule a stranger signed two versions of a slot. After the correction, the `conflict` with the proof was withheld. But a new consumer got the slot's further `conflict` events, or `abandoned` with the reason `conflict`.
A fill then left the true block alone. A folder of 0.5.0 that had met bug 12 showed the same.

**Cause.** Only an event's own bytes were checked, and these events have none.

**Fix.** They stand or fall with their proof. If something of the slot has been refused, and the consumer has had no proof of that kind, a `conflict` without a proof is left out, and the slot ends as `diverged`.
So does a slot that was abandoned for `too_many_sets`, if one of its sets has been refused. Looking the proof up for each such event would cost a search of the log, and a leader can cause 16,384 of them in a slot.

**Left as it is.** A `drop` of a stranger's set still comes. It is true, and blames nobody. A consumer that had the stranger's proof before the correction gets the rest of that conflict, and then `late` with `maybe_had`.

**Test.** `a_strangers_two_versions_accuse_nobody_once_the_schedule_is_corrected`, seen to fail before the fix. `refused_sets_still_accuse.py` (also with `old=0_5`) and `stranger_abandons_true_slot.py` (by restart and by reload) pass on real processes.

**Cost.** None on a log without refusals.
