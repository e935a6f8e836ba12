# 86: a liar's small sets delay honest blocks

Status: fixed

Found by a model testing full load.

**Trigger.** Liars send unfinished 8:8 sets at full load, or 1:8 sets beside honest 1:17 ones.

**How it showed.** Honest blocks wait 0.5 to 2 s, and at the least memory some are lost.

**Causes.** There were two, found by printing each slot's cost and queue every 100 ms on a real node.

1. The order of reports and recoveries counted only accepted packets. Of an honest set's late half, 3 packets in 29 are needed, so the slot's tail cost 2,100 bytes for each, against the liars' 1,800.
   It went last while the ledger was busy with drops. Likewise honest 1:17 sets cost 9 to 18 leaves for each accepted packet, and the liar's 1:8 cost 9, though the honest leader sent 18 packets for each set.
2. At the least memory there is one worker. Filling sockets put off only slots with under six packets for each set, so 7 passed, and the kernel dropped every slot's packets alike.

**Fix.**

1. Duplicates count for a slot's place. [They were left out](../blocks-without-parity.md) since anyone can send repeats, so they count only up to m for each set that has k positions, and still not for a pace.
2. Once the wait in the sockets has grown by 8 ms, a slot with under half of the cheapest slot's packets for each set has its new sets put aside, and goes on so while it has packets aside.

| Option for the second | Why not |
| --- | --- |
| Raise the limit of six | The rule asks for one packet more for each 15 ms of wait, so 7 packets would mean a standing wait of 105 ms. And 36 slots open 14,000 sets a second by its free allowance alone. |
| Put small sets aside whenever the wait grows | Honest small sets alone would move from the sockets into a pool that may be smaller. |
| Compare with the mean of all slots | The liars are most of the mean: 7 against 8.4. |

**Tests.** `workers_that_fall_behind_put_off_expensive_slots_for_a_cheap_one_until_they_have_caught_up`, `the_spare_packets_of_a_set_pay_for_its_turn_and_repeats_of_an_unfinished_one_do_not`
and `wide_sets_that_come_whole_are_recovered_before_narrower_ones_that_come_as_one_packet`. Each fails with its planted fault.

**Runs.** Honest p99 in ms on an idle machine, with the node on four cores. Every block came.

| Script | Before, as first reported | Now |
| --- | --- | --- |
| `unfinished_sets_hurt_honest_blocks.py` | 1,500 and 2,200 | 23 |
| the same, `mem=175MiB` | 3 to 7 blocks of 10 lost | 28, 17 |
| `small_sets_beside_liar.py`, `recovery` and `backlog` | 500 in the first | 16, 16 |

**Cost.** None that two runs showed. `churn:11` had 16.9 and 13.8 ms before, and 17.9 and 13.6 after. `groups:5` had 20 and 12 before, and 12 and 9.5 after.
