# 20: a fast clock and two early signers give a `gap` over coming slots

Status: open

It is fixed for a clock that jumps while the node runs, which is what the script shows. It remains for a node that starts with such a clock.

**Found by** reading, as a documented limit. A model testing the known limits then showed it on a real node.

**How it showed.** With a window of 15 slots and a clock 24 s fast, two leaders signed their slots of that time. The node gave a gap over 42 coming slots, and their honest blocks then came only as `late`.

**Cause.** The node takes two leaders' signatures as proof that the chain has reached the clock's slot.

**Fix.** Once the chain has borne the clock out, the tracker knows where the clock should be by monotonic time. If it is a window or more ahead of that, gaps and expiry go by monotonic time, until most of a window's slots have been signed at the new time.
A third of the leaders can't do that, and a live chain does it in half a window, before any timer has run out. A smaller jump needs no check, because a timer runs for a window from its slot's own time.

**What remains, and why.** Take two runs that start with the same log and the same clock, and then get the same blocks from two leaders. In one the node was down, and only two leaders are producing. In the other its clock is fast, and those two sign early.
The node sees the same in both. The contract demands the gap in the first, since a gap waits only for a second leader, and forbids it in the second. A rule that asked for most leaders at every start would end the false gap, and hold back true ones on a sparse chain. That was not built.

**Tests.** `after_a_jump_of_the_clock_a_gap_takes_more_than_two_leaders` failed without the fix. The script `fast_clock_gaps_coming_slots` passes on real processes.

**Cost.** If the jump was true, as after a suspended machine, and under half of the slots have blocks, gaps come late by the length of the jump until the next restart.
