# 82: honest 2:2 sets with parity last lose blocks, and 4:4 sets wait

Status: open

Found by a model testing full load. With 16,384 sets of 2:2 in a slot, all data and then all parity, a lone node got 0 and 8 of 12 blocks, at 122 to 152 MiB. The script is `small_sets_parity_last.py`.

**Cause of the loss.** While the sockets filled, a slot with few packets for each set was refused new sets, even as the only slot. They are now put aside: see [putting packets aside](../putting-packets-aside.md).

**Cause of the wait.** With the loss gone, the p99 was still 184 to 493 ms on an idle machine. Sets that had all their data wait on the disk behind the first one that needs parity. When the parity comes, every fifth set is new and in memory,
and the backlog's pace charged the set after it for a disk read of its own, as it is far from that one. That made 950 MB/s of cost against a pace of 600. But a consumer's read-ahead sorts and joins its reads, so no such read happens.
The pace now measures a set on the disk against the last set that was on the disk.

**Tests.** `filling_sockets_put_off_the_smallest_sets_first_and_a_pause_puts_off_none`, which used to assert that the packets are turned away and now asserts that they wait and their block comes, and
`small_sets_whose_parity_comes_last_are_delivered_as_fast_as_it_comes`. Each failed with its planted fault.

**Runs.** Three of each, in turn, on an idle machine with AVX2, with the node on four cores:

| Sets | 0.5.0 | With those two fixes |
| --- | --- | --- |
| 2:2 | 12, 8 and 12 blocks of 12; p99 183 ms, lost, 573 ms | all blocks; 882, 252 and 209 ms |
| 4:4 | all blocks; 132, 169 and 143 ms | all blocks; 140, 150 and 150 ms, with a p50 of 1 to 2 ms against 2 to 70 |
| 4:4, with the log in memory | 1, 9 and 9 ms | 2, 37 and 21 ms |
| 2:2, with the log in memory | 85 ms, lost, lost | 125, 439 and 50 ms |

That ended the loss, but not the wait.

**The last cause.** It was the log's cache for both shapes, and not the CPU. The data half of a block logs 24 MB, which is just what the cache holds, so the parity half pushed out the sets that were about to be read.
One trial showed it, on an idle machine with the node on four cores:

| Sets | p99 with 24 MiB of cache | With 56 MiB |
| --- | --- | --- |
| 4:4 | 125 ms | 4.0 ms |
| 2:2 | 191 ms | 7.5 ms |

**Fix.** While 256 sets wait for an earlier one, and for a second after, the cache borrows 32 MiB of the rows that were never used, if the process has that free.
A larger cache for good would cost every node at full load 32 MiB, and would not fit a member's default limit. Letting delivered sets go first would not do either, since consumers have not read those yet.

With the loan, and with the second sync that bug 13 added meanwhile, two runs gave 4.9 and 6.3 ms for 4:4, and 24 and 54 ms for 2:2. So 2:2, whose data comes at 82,000 sets a second, is at the edge of four cores.

**Test.** `a_full_block_whose_parity_comes_last_waits_in_borrowed_memory_which_is_then_given_back`, which fails with its planted fault.

**Cost.** Up to 32 MiB more while such blocks come. A node that is short of memory gets no loan, and reads from the disk as before.

**On slow cores.** On a machine whose other cores were all busy, 2:2 had a p99 of 0.3 to 8 s, and lost no block. The owner's lock was held for two thirds of the time, and a third of that went on searches for shapes.
A worker now lists a set's shapes, and frees the set, without the lock. With that and the mending of bug 244, runs in turn gave 3.0 and 4.6 s, against 2.0 and 3.4 before, so the wait did not shrink.

The lock is not the only limit there. The data of 16,384 sets comes in 222 ms, which is 13.5 µs for each set, or 54 µs of four cores. Without their spinning, the workers took 47 µs for each, the API 7, and the ledger's one thread 21.
So such cores can't keep 50 ms until a set costs the ledger a third less. The idle machine above just could.

**With the shards** it still shows. Three runs of 6c29d806 beside three other scripts had a p99 of 53 and 154 ms, and one lost a block while the VM's host was busy.

**A pass is no fix.** On four quiet cores with AVX-512, the script's p99 was 7 and 14 ms, and 11 with 6c29d806. So it passes there because the cores are faster. Their AVX2 path gave 8 ms, and one run in a busier machine 57.
Their portable path took all four cores, had a median of 5.4 s, and lost one block of 12 with its memory full.

## With the ring and the sieve

Nothing changed, since the cost is in the sets and the ledger. Side by side on a busy machine, 2:2 had a p99 of 906, 96 and 32 ms, against 1,289, 65 and 9 before. The first pair had slow syncs. No block was lost.

## With a guess of the coding

A set whose data is all there is now [recovered from its batch](../cost-of-a-set.md#a-guess-of-the-coding), with no search and no turn at the owner's lock. These runs had five blocks of 2:2, in turn, on four cores of a busy machine:

| | Before: p99 in ms | Cores | After: p99 | Cores |
| --- | --- | --- | --- | --- |
| AVX-512 | 68 | 2.1 | 12 | 1.6 |
| AVX2 | 109, 87 | 2.6, 2.6 | 15, 11 | 1.7, 1.7 |

The workers' time fell by a third, and by 42% on AVX2. The bug stays open, since the portable path and the script's twelve blocks were not run, and a set still costs the ledger 9 to 11 µs.
