# 4606: a move gives a live subscriber `late` for blocks from before its start

Status: limit

Found by a model that checked clients' records.

**How it showed.** A node lacked one old block at a live start, and got it later. The subscriber got that block, and a `gap` for the 20 slots between it and the start. After a move to another node, it got `late` for all 20, which both logs had held before the start. Nothing was lost or repeated.

**Cause.** The cursor notes that gap like any other, so a block of its slots is news. The first log had announced those before the start, but the second is read from its beginning.

**Tried.** Commit 54ece980 lets only those slots of such a gap come late that the cursor lists as lacked at the start. The script and all tests of subscriptions passed.
It was taken back because, by reading, that list is not complete. It omits a slot that was still open where the consumer's log began, and that expired afterwards. That slot's block would then never be announced, which is worse than a needless `late`.

**What is left to try.** Leave out only the blocks that the new log had before the consumer began. For that the cursor must keep its first start, which it now lowers. That needs a new field in its text.

**Test.** `live_start_gets_old_lates.py`.

**Tried later.** The cursor kept the slots of such a gap that its first log did not lack, and another log announced none of those (78a6df79). The script passed.
Removed for [bug 5312](5312-an-old-cursor-misses-a-late.md), since a needless `late` does less harm than a missing one. It could work if the cursor also said whether its list of lacked slots is complete.

**Why that was not built.** These are from reading:

- A complete list is not enough. The first log may have announced a block that it has since trimmed, or that a stranger signed under a wrong schedule. Another log's `late` is then the only sign that the block can be had.
- No release's list is sure to be complete. It comes from the slots that the log still wants, which leaves out those beyond its reach.
- A new part must follow the cursor's name. 5ace9086 refuses a name of 0, so a cursor without a name can't have one.

`a_slot_of_such_a_gap_that_expires_after_the_start_comes_late_from_any_log` guards against the first attempt's loss. It allows this bug's needless `late`.
