# 9926: half-heard slots hide the missed blocks under them

Status: fixed

Found by a model testing several proposers. Release 0.7.0 has it too, with one seat.

**How it showed.** A lone node heard nothing of some blocks, only the first set of the next 32 or more, nothing of a few, and then everything. A subscriber never got an event for the oldest ones, though the chain had no fork. With rounds of 50 ms, 1.6 s of overload is enough.

**Cause.** The search for a missing block's ancestors stopped at 32 known slots in a row. Slots with only part of a block counted as known, although the lowest of them named a missing parent.

**Fix.** The search goes on below such slots.

**Tests.** `slots_that_have_only_part_of_a_block_hide_no_hole_under_them`, and the script `ancestors_under_half_heard_slots.py`. Since the fix of bug 9928 the first checks where the search stops only with one seat. With several, the search may name a further hole of the same seat, which costs a needless gap and hides none.
