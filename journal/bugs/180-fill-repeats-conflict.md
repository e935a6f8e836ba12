# 180: a conflict that a fill got from History comes again on another node

Status: fixed

Found by a model that repeated the record check on the fixed code. It is new with the fix of [60](060-block-without-its-proof.md), since a fill of 0.5.0 gave no conflict at all.

**Cause.** The fill gives the conflict as its own event, so the node's cursor never learns of it.

**Fix.** It was found on a build from before b718183, which has the fill's own cursor remember the conflicts that History gave ([60](060-block-without-its-proof.md#what-the-fix-broke)). That holds on any node, so it had fixed this too.

**Test.** `a_conflict_that_history_gave_does_not_come_again_from_the_log` resumes from a cursor, and fails with its planted fault. `fill_repeats_conflict.py` failed 2 of 2 before that commit. It passes now, with one conflict, which comes from History.
