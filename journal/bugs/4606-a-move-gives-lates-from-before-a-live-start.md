# 4606: a move gives a live subscriber `late` for blocks from before its start

Status: fixed

Found by a model that checked clients' records.

**How it showed.** A node lacked one old block at a live start, and got it later. The subscriber got that block, and a `gap` for the 20 slots between it and the start. After a move to another node, it got `late` for all 20, which both logs had held before the start. Nothing was lost or repeated.

**Cause.** The cursor noted that gap like any other, so a block of its slots was news. The first log had announced those before the start, but the second is read from its beginning.

**Fix.** The cursor keeps the slots of such a gap that its first log did not lack at the start. Another log gives no `block` of those as `late`, and nothing of them that it logged before the start, which covers conflicts too. Slots without a gap already had that rule.

**Tried first.** Commit 54ece980 took those slots out of the ones that may come late. But a slot that was still open where the log began is not listed as lacked, so its block would never have been announced, on the first log either.
Now the first log is not affected, a fill still asks for the whole gap, and an expiry that the cursor passes there marks its slot as lacked.

**Not taken.** Going by the time alone would have repeated all 20 on a node that was wiped after the start.

**What is left.** Such a block still comes if the other log itself gets it as `late` after the start. A live start is promised what is logged later, and that may be another version.

**Cost.** A cursor that has had such a gap is a few bytes longer. Older releases drop that part, and the repeats can then come.

**Tests.** `another_log_announces_only_those_blocks_of_such_a_gap_that_the_first_lacked_at_the_start`, and `live_start_gets_old_lates.py`. `a_slot_of_such_a_gap_that_expires_after_the_start_comes_late_from_any_log` guards the other side.
