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

| Sets | 0.5.0 | Now |
| --- | --- | --- |
| 2:2 | 12, 8 and 12 blocks of 12; p99 183 ms, lost, 573 ms | all blocks; 882, 252 and 209 ms |
| 4:4 | all blocks; 132, 169 and 143 ms | all blocks; 140, 150 and 150 ms, with a p50 of 1 to 2 ms against 2 to 70 |
| 4:4, with the log in memory | 1, 9 and 9 ms | 2, 37 and 21 ms |
| 2:2, with the log in memory | 85 ms, lost, lost | 125, 439 and 50 ms |

So **the loss is fixed, and the 50 ms are not**. The script still exits 1 for its p99.

**What is left.** For 4:4 it is the disk, since a log in memory holds the bound: the block's first half has left the log's cache when its parity comes. A later change stopped charging a read for the first such set of each turn.
For 2:2 it is also the CPU. A set costs about 60 µs in all (2.5 cores for 41,000 a second), most of it when its data comes, and all data comes in half of the slot. That is 82,000 sets a second, or about four cores.

At 334d3c5, with that later change, 4:4 sets gave 130, 201 and 133 ms, against 10, 133 and 135 on 0.5.0. So it did not help.
