# 243: a block that came whole is thrown away while its searches wait

Status: fixed

Found by a model testing a lone node under load.

**How it showed.** A 40 MB block without parity, in sets of 64:52 and 64:53 in turn, came 0.8 s before its slot left the window. Every packet was accepted. About 370 ranges came, then 280 drops and `abandoned: expired`, and no `late`.

**Cause.** Tries for a changed shape are paced, and that block needs 1.7 s. Since [bug 8](008-stall-expires-received-block.md), waiting work spares a slot for one slot's time, unless the node has stalled.
After that the slot expired and closed in one step, and closing forgets its searches, its sets with k positions and its packets aside.

**Fix.** The slot expires as before, but closes only once the owner has no work on it, so its block comes as `late`. That needs no limit of time: a slot behind the window takes no new packet, and its sets can still be dropped for memory.

**Tests.** `a_block_whose_searches_outlast_the_window_comes_late`, which fails with its planted fault. `a_leader_who_keeps_searches_waiting_does_not_hold_its_slot_open` asserted that the slot closes at once, which was this bug.
It now asserts that the slot is abandoned at that same moment, and that it closes once its searches have ended.

**Cost.** A liar's withheld tails keep their memory and their share of the tries until they have all been tried, past the window's end.
