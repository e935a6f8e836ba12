# 12404: twenty consumers never catch up once they are behind

Status: open

Found by a model testing nodes at their limits.

**Trigger.** A member with four cores has 20 consumers at full load, which are on time. The node pauses once, for 3 s.

**How it shows.** The node logs on time again, but its consumers fall further behind until the load stops: by 15 to 38 blocks after 30 s. With 17 they caught up. On a second try, 20 fell behind with no pause.

**Causes.** Being behind cost more than the node had to spare, in three ways. Each is mended, and the bug still shows.

| Cause | Change | Test |
| --- | --- | --- |
| Each reader read and checked the same bytes | While reads are repeated, the log borrows 32 MiB and readers share them (`log/src/read_ahead/shared.rs`) | `consumers_that_are_behind_together_share_their_reads_in_lent_memory_and_give_it_back` |
| Readers waited for those reads on the pool, and so took six of its eight threads from them | They await the read in their own task | None of its own |
| A reader just behind the cache listed its sets while they were in memory, and then read each by itself | Such sets are read ahead too | `blobs_that_leave_memory_after_a_reader_behind_has_listed_them_are_still_read_together` |

**Runs,** on quiet VMs with logs on a disk.

| Build | Blocks that the last consumer lacked, 24 s after the pause |
| --- | --- |
| Before | 16, and not falling |
| The first two changes | 0 in three runs, one of them with larger batches. But they stayed at the cache's edge, 0.3 s late, and the node read 800 MB/s |
| All three, on a slower VM | 5, and on time 6 s later. 13, and hardly falling. 24 and rising, while the host took CPU away |

**What is left.** Twenty consumers that are on time take 2.1 to 2.7 of the four cores, and the node never got above 3.6. Shared reads take about half a core of the rest.
Consumers that are over 32 MiB apart share nothing, and all get equal turns, so groups that have drifted apart never meet again.

**A fix to try.** Give the disk first to the group that is nearest to the cache, so that the groups leave it one by one. It must not starve a reader that a trim is about to overtake.

**Cost.** Up to 32 MiB of free memory, while readers want the same sets.

**Test.** No script. It takes about 12 quiet cores for a minute, and a number of consumers that is just within what those cores can feed.
