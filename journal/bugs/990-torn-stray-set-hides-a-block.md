# 990: a torn set that is no part of a block hides that block

Status: fixed

Found by the simulator, as seed 14745 at 6c29d806. It was in no release.

**Trigger.** A leader signs a whole block, and then a set that lies past its end or overlaps it. A power cut tears that set's commit.

**How it showed.** `Follow` never gave the block, though all of its sets were in the log. A subscriber for which the slot had ended got no `late`.

**Cause.** Readers asked whether the slot had any torn set. No peer gives a stray set back, so it stayed torn.

**Fix.** A complete block counts as torn only for a set that tiles it.

**Test.** `a_torn_set_that_a_liar_added_after_its_block_does_not_hide_that_block`, and on running nodes `torn_stray_set.py`, in testing/known-issues/scripts.
