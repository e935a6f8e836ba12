# 322: a page of History passes over a slot that one call names

Status: fixed

**Found by** a model checking a record of clients' requests.

**How it showed.** One call named two slots in a gap, for a lost parent 31 blocks above them. A page of those slots passed over them. Nobody held a block there.

**Causes.** Past its range, a call takes a block's parent from the log's index without reading the block. Sets of two versions that fill a slot passed for a block there, and made the 32nd. The record has such slots, and a real node shows this cause.

A second cause came from reading. A page stops at the first 32 blocks of enough leaders. One call judged only the blocks right under the lost one, and went deeper if those were sparse.

**Fix.** Only a complete slot's parent is taken from the index. A gap reaches down to the highest anchor of any block under the lost one, which is the page's own rule.

**Tests.** `sets_of_two_versions_are_no_block_to_a_page_that_ends_before_them` and `a_page_is_told_the_same_where_few_slots_under_a_lost_block_have_one` failed without the fix.

**Cost.** About 64 look-ups in the schedule for each block of a History call.
