# 992: a proof that is logged after its slot has closed repeats a fragment

Status: fixed

Found by the simulator, as seeds 11240 and 14248 at 6c29d806. It was in no release.

**Trigger.** A slot has a block and a conflict, and closes. The node then logs another proof of it.

**How it showed.** A spare got one fragment of the rival version twice.

**Cause.** A closed slot kept its relay marks only if its block might still come. The log shows which whole sets have gone, but not which single fragments.

**Fix.** The marks also stay if evidence or a fragment of an unfinished set has gone, within the same bound on their memory.

**Test.** `a_proof_that_comes_again_after_its_slot_has_closed_repeats_no_fragment`.
