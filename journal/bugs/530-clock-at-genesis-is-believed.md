# 530: a clock that falls to genesis holds gaps and expiries back

Status: fixed

**Found by** the simulator, on seeds 1466 and 1629, once seeds picked the slot length. It needs no particular length.

**Trigger.** A node on its clock has not yet seen most of any window's slots. The clock falls to genesis or before it, as to 1970, and comes back.

**How it showed.** No slot ended in a `gap` or expired until over half of a window's slots had been seen. In the test, the chain was at slot 1,212 and the node took it to be at 200.

**Cause.** After its first confirmation, the clock counts as borne out only when it is near the slot that most leaders have reached. Until there is one, that slot is 0, and a clock at genesis is near 0. The way back then looked like a jump ahead.

**Fix.** Slot 0 is no witness.

**Test.** `a_clock_that_falls_to_genesis_and_comes_back_holds_no_ending_back` fails without the fix.
