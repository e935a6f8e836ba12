# 83: a 1 s sync beside a liar's tiny sets costs honest blocks

Status: fixed

Found by a model testing full load. Honest 32:32 blocks, a liar's rule-abiding 1:1 sets at 100,000 a second, and one write of 1 s lost 1 to 3 honest blocks. The script is `slow_sync_beside_tiny_sets.py`.

**Cause.** The liar's sets had k positions and waited for room in the queue of reports, at 6.5 kB each. They filled the pool and were dropped by the ten thousand. Those drops are reports too, and once they took 1/64 of the queue,
*every* slot without room had its packets turned away.

**Fix.** A dear slot's packets are put aside once waiting sets take an eighth of the pool, so none is dropped. Reports that can't wait hold back only the slot that caused them. See [putting packets aside](../putting-packets-aside.md).

**Tests.** `a_liars_tiny_sets_cost_no_honest_block_in_a_slow_sync`, with and without parity, and `one_slots_lies_hold_back_no_other_slot_and_cost_no_packet_while_memory_is_free`. Each failed with its planted fault.
`slots_that_send_just_k_of_each_set_leave_room_for_a_block_while_the_log_is_stalled` counted all packets that were turned away. The liars' now go while the honest block arrives, so it counts the honest ones that are taken instead.

**Runs.** Three of each, in turn, on an idle machine: 0.5.0 gave 14, 12 and 12 of 14 blocks and dropped 75,000 to 114,000 sets. With the first part of the fix it gave all blocks and dropped none.

**Cost.** The liar's packets are now all worked on after the stall, so honest blocks of that time come later: a p99 of 2.6 to 3.7 s, against 2.0 s in the one run of 0.5.0 that lost nothing. Peak memory is 463 MiB against 438 to 455.

**At 334d3c5**, three runs of each in turn: 0.5.0 gave 13, 13 and 12 of 14 blocks, and the fix all, at a p99 of 2.1, 5.9 and 2.8 s. Without parity, beside 190,000 lying sets a second, 0.5.0 gave 8, 7 and 8 of 10,
and the fix all, at 5.5, 4.8 and 3.7 s. That wait is far longer than the stall, and was not traced.
