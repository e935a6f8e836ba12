# 10160: a starter is ready on the word of a replaced primary

Status: open

**Trigger.** Seen once in 2,400 seeds of the simulator of whole nodes: seed 5267, on the build of "Record catching up at full size".
There are two members. A spare takes over from one of them. A second later the old primary and the other member stop cleanly, and start again together, while their packets don't reach the node that took over.

**How it shows.** The other member is ready 24 ms after its start, without a block of its window that the node which took over holds. That node is half of the members, and has not answered.

**Cause.** From reading the trace, not confirmed. The old primary answers at the listed address with the member's key, and is catching up too. So the starter counts both members as starters that hold nothing, though it had followed the move before its stop.
A replaced primary may stand in while its successor is silent, so this may be a limit. But its word need not count as the member's for a cold start.

**Test.** None. A seed repeats only on one build.
