# 3606: a `late` has a needless `maybe_had` after a torn version is replaced

Status: open

Found by the simulator, in 4 of 6,000 seeds that tear sets often: 1000004194, 1000004959, 1000005445 and 1000005677, at 2a671858.

**How it shows.** Another version replaces a torn one. A subscriber that has had only `lost` for the slot gets its `late` with `maybe_had`.

**Cause, by reading.** `wants_another_block` allows for a fill that the cursor can't rule out.

No fix has been tried, and it has not been shown on real processes.
