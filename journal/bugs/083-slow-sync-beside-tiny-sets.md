# 83: a 1 s sync beside a liar's tiny sets costs honest blocks

Status: fixed

Found by a model testing full load. Honest 32:32 blocks, a liar's rule-abiding 1:1 sets at 100,000 a second, and one write of 1 s lost 1 to 3 honest blocks. The script is `slow_sync_beside_tiny_sets.py`.

**Cause.** The liar's sets had k positions and waited for room in the queue of reports, at 6.5 kB each. They filled the pool and were dropped by the ten thousand. Those drops are reports too, and once they took 1/64 of the queue,
*every* slot without room had its packets turned away.

**Fix.** A dear slot's packets are put aside once waiting sets take an eighth of the pool, so none is dropped. Reports that can't wait hold back only the slot that caused them. See [putting packets aside](../putting-packets-aside.md).

**Tests.** `a_liars_tiny_sets_cost_no_honest_block_in_a_slow_sync`, with and without parity, and `one_slots_lies_hold_back_no_other_slot_and_cost_no_packet_while_memory_is_free`. Each failed with its planted fault.
`slots_that_send_just_k_of_each_set_leave_room_for_a_block_while_the_log_is_stalled` counted all packets that were turned away. The liars' now go while the honest block arrives, so it counts the honest ones that are taken instead.

RUNS83
