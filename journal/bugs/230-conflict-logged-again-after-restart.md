# 230: a set's `conflict` is logged again after a restart

Status: fixed

**Found by** a model testing full load with faults.

**How it showed.** A set had a conflict while it was incomplete. After a restart its fragments came again, and it got a second `conflict`, with a new `seq` and no proof.

**Cause.** The mark of a reported conflict was kept in the set's row. A start read the `conflict` before any record had made that row, so the mark was lost.

**Fix.** A mark that has no row is kept by the set's index.

**A wrong try.** Keeping every mark by index took 8 KiB more for the largest slot than its rows account for, which a test of memory caught.

**Tests.** `an_incomplete_sets_conflict_is_not_logged_again_after_a_restart` failed without the fix. The script that showed it passes.
