# 242: small sets catch up slowly after a slow sync

Status: open

Found by the search, once its bounds applied to sets of four data fragments or fewer again. It was not shown on a real node.

**Trigger.** Full load in sets of 2:2 or 4:4, and a sync of 1 s.

**How it showed.** In attacks `190` and `2`, the consumer's p99 is 1.7 and 1.4 s beyond the sync's own second. The search's bound is 1 s. No block is lost.

**Cause.** The stall leaves 41,000 sets of 2:2, and as many more come each second. The model's consumer got 75,000 to 90,000 a second, so it gains under 50,000 a second, and it began only after the first block's parity had been logged.
A second of full load is also more than the log's cache holds, so those sets are read from the disk, at the backlog's pace.

**Tried.** The loan to the cache of bug 82 took `190` from 2.1 s to 1.7, and left `2` as it was.
The mending of bug 244 can't help, since the search's workers never wait for the lock.
With [shards](../shards.md), which also sort a batch's reports by set, `2` went from 1.39 s to 0.85 and is within its bound. `190` stayed at 1.8 s.

**Test.** `a_sync_of_a_second_at_full_load_in_tiny_sets_with_parity_last` is an expected failure, and the search prints such attacks as expected failures.
