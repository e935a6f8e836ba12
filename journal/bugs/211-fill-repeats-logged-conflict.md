# 211: a fill gives a logged conflict a second time

Status: fixed

**Found by** a model testing upgrades, in a random run. It was new with the fix of [60](060-block-without-its-proof.md).

**How it showed.** A live fill got the logged `conflict` of a slot from before its start. An older block then put that slot in a gap, and History's block brought the same conflict again, with no `maybe_had`.

**Cause.** The fill remembered only the conflicts that History had given, and so covered only one order of the two.

**Fix.** Its cursor also keeps the 32 highest slots for which the stream has given a proof that ends the slot. Such a slot is not filled, and History's conflict of a lower one has `maybe_had`. At first only the second conflict was left out, and a model testing that still got the slot's block.

**Test.** `a_conflict_that_the_log_gave_does_not_come_again_from_history`, seen to fail with its planted fault. `fill_repeats_logged_conflict.py` passes.

**Cost.** About six characters of a fill's cursor for each such slot.
