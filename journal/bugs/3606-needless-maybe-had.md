# 3606: a `late` has a needless `maybe_had` after a torn version is replaced

Status: fixed

Found by the simulator, in 4 of 6,000 seeds that tear sets often: 1000004194, 1000004959, 1000005445 and 1000005677, at 2a671858.

**How it shows.** Another version replaces a torn one. A subscriber that has had only `lost` for the slot gets its `late` with `maybe_had`.

**Cause.** A replacement is logged like a corrected leader's block. For that, `wants_another_block` allows for a fill that has given the stranger's block, as in [bug 214](214-fill-swallows-true-late.md). The simulator's consumers were no fills, but a cursor can't rule that out with `gap_if_too_old`, or below a live start.

**Fix.** That allowance is not made for a block that replaces a torn one. Whatever a fill has given of that slot, the true leader signed it, as with any other `late`.

**Wrong tries.** In three seeds, the cursor forgot the torn slot while its replacement was being committed. The commit "Keep a torn slot refused while its replacement is being committed" mended that, but the fourth seed's consumer had started live and never seen the slot.
To believe only `fills_gaps` was not built, since a fill of 0.5.0 does not set it, and would get bug 214 back.

**Tests.** `a_lost_blocks_rival_is_in_no_doubt_for_one_who_reads_while_it_is_being_committed`, and `replaced_block_in_doubt.py` for the live start. The four seeds failed just before the fix, and pass with it.

**Cost.** A fill that has given the torn version from History drops the other version's `late`. It mostly did before.
