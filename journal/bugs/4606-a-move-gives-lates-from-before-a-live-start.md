# 4606: a move gives a live subscriber `late` for blocks from before its start

Status: open

Found by a model that checked clients' records.

**How it showed.** A node lacked one old block at a live start, and got it later. The subscriber got that block, and a `gap` for the 20 slots between it and the start. After a move to another node, it got `late` for all 20, which both logs had held before the start. Nothing was lost or repeated.

**Cause.** The cursor notes that gap like any other, so a block of its slots is news. The first log had announced those before the start, but the second is read from its beginning.

**Tried.** Commit 54ece980 lets only those slots of such a gap come late that the cursor lists as lacked at the start. The script and all tests of subscriptions passed.
It was taken back because, by reading, that list is not complete. It omits a slot that was still open where the consumer's log began, and that expired afterwards. That slot's block would then never be announced, which is worse than a needless `late`.

**What is left to try.** Leave out only the blocks that the new log had before the consumer began. For that the cursor must keep its first start, which it now lowers. That needs a new field in its text.

**Test.** `live_start_gets_old_lates.py`.

**Tried later.** The cursor kept the slots of such a gap that its first log did not lack, and another log announced none of those (78a6df79). The script passed.
Removed for [bug 5312](5312-an-old-cursor-misses-a-late.md), since a needless `late` does less harm than a missing one. It could work if the cursor also said whether its list of lacked slots is complete.
