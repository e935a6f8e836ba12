# 82: honest 2:2 sets with parity last lose blocks, and 4:4 sets wait

Status: open

The loss is fixed. The latency is still open, and `small_sets_parity_last.py k=4` in testing/known-issues is its test.

Found by a model testing full load. With 16,384 sets of 2:2 in a slot, all data and then all parity, a lone node got 0 and 8 of 12 blocks, at 122 to 152 MiB. The script is `small_sets_parity_last.py`.

**Cause of the loss.** While the sockets filled, a slot with few packets for each set was refused new sets, even as the only slot. They are now put aside: see [putting packets aside](../putting-packets-aside.md).

**Cause of the wait.** With the loss gone, the p99 was still 184 to 493 ms on an idle machine. Sets that had all their data wait on the disk behind the first one that needs parity. When the parity comes, every fifth set is new and in memory,
and the backlog's pace charged the set after it for a disk read of its own, as it is far from that one. That made 950 MB/s of cost against a pace of 600. But a consumer's read-ahead sorts and joins its reads, so no such read happens.
The pace now measures a set on the disk against the last set that was on the disk.

**Tests.** `filling_sockets_put_off_the_smallest_sets_first_and_a_pause_puts_off_none`, which used to assert that the packets are turned away and now asserts that they wait and their block comes, and
`small_sets_whose_parity_comes_last_are_delivered_as_fast_as_it_comes`. Each failed with its planted fault.

RUNS82
