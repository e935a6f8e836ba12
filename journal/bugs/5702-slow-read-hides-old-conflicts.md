# 5702: one slow read hides old slots' conflicts

Status: fixed

Found by a model checking a record of clients' requests. 6c29d806 has it too.

**How it showed.** One read took 2 s while the node checked a packet from behind the window. Then came 64 honest repeats and a rival block, and no `conflict` was reported.

**Cause.** The checker rested for 50 times the check's wall time. Only 64 packets can wait, so the rival's were dropped.

**Fix.** The rest is at most 0.4 s, by the rule of [bug 5701](5701-pause-is-charged-to-a-peer.md). Checks of old parents' roots share it.

**Cost.** Where each check takes over 8 ms, a flood of old packets gets more than 2% of one thread. At 100 ms it gets 20%.

**Tests.** `slow_read_hides_old_conflicts.py`.
