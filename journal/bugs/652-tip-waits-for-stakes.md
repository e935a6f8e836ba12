# 652: the RPC's tip waits for its other calls

Status: fixed

**Found by** a mock that never answered the call for stakes. The node stopped asking for the slot, and its status showed no trouble.
The window stretched, so no block was lost.

**Cause.** One loop asked for the slot, the neighbouring epochs and their stakes in turn, and each large call may take 30 s.

**Fix.** A second loop makes the calls that the tip does not need.

**Test.** `the_tip_moves_while_a_call_for_stakes_hangs` failed without the fix.
