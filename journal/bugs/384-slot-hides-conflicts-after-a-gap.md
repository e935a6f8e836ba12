# 384: `keelway slot` leaves out the conflicts of a slot that ended in a gap

Status: fixed

**Found by** a model that held `keelway slot` against the events, in 2 of 15 runs.

**How it showed.** Two versions of a slot came as fragments after its `gap`. The stream gave `conflict`, but `keelway slot` said `gap` with no conflict, and `--proof` said that none was kept.

**Cause.** Such a slot's records have no ending, so the gap won over them, and a gap had no place for conflicts.

**Fix.** A gap carries the conflicts of the slot's records and summaries, and all three forms of output give them. If a peer's proof ends such a slot, the verdict is still `abandoned` for a conflict, with that proof.

**Test.** `a_slot_of_a_gap_shows_a_conflict_that_came_afterwards` runs a real node, and fails without either half of the fix, one for the log and one for the summaries.

**Cost.** None.

**The test's own race.** It wrapped a 16 MiB log within the 200 ms before the summaries are first read, and so failed half of its runs on idle cores. It had passed 20 of 20 on one core. A first mending only flushed before a stop, which does not close the slot. It now waits for a later gap and stops, and passed 156 of 156.
