# 34: an ancestor under a long fork gets no event

Status: open

It was a known limit of 0.5.0, and a model showed it on real nodes.

**Trigger.** The node misses a block and its child, with a fork of 32 or more slots in a row between them.

**How it showed.** The older of the two gets no event.

**Cause, by reading.** A run of 32 seen slots is taken as proof that no unknown ancestor lies under it.

**Why the node can't do better cheaply.** Without the missing block, its parent is unknown, and may be any of the 65,535 slots below it. The node sees the same packets if the fork is the chain and the hole under it was skipped.
So the only rule that names the ancestor names every skipped slot of that stretch, whenever one block is missed.

**What was tried.** That rule, by letting the search for holes go down 65,535 slots. Four tests of the ledger then failed, among them `a_missed_parent_is_a_gap_and_a_skipped_slot_is_not`.
By arithmetic, with one leader in twenty absent, one missed block would give about 800 gaps, and a fill would [read up to 64 blocks for each](213-fill-starves-behind-skipped-slots.md). That is worse than the bug, so it was not kept. A longer run than 32 only moves the limit.

Meanwhile the consumer has the missing block's `gap`, and so knows that its chain is broken there. The ancestor is named once that block turns up.

**Test.** `ancestor_under_long_fork.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
