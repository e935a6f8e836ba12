# 87: authentic packets are turned away with half of the memory free

Status: fixed

Found by a model testing full load. Beside a liar's bad sets and one write of 1 s, 47,000 to 107,000 packets were turned away at under 300 MiB of 512. The script is `refused_with_memory_free.py`.

**Cause.** That of [83](083-slow-sync-beside-tiny-sets.md): the proofs of the liar's bad sets took 1/64 of the queue of reports, after which packets were discarded.

**Fix.** They are put aside, and only the liar's. See [putting packets aside](../putting-packets-aside.md).

**Test.** `one_slots_lies_hold_back_no_other_slot_and_cost_no_packet_while_memory_is_free`, which failed with its planted fault.

**Runs.** Three of each, in turn, on an idle machine: 0.5.0 turned 44,000 packets away at 231 to 243 MiB, and the fix none, at 275 to 286 MiB.

**Cost.** The honest p99 around the stall is 3.3 to 3.4 s against 2.5 s, since the liar's packets are all checked.
