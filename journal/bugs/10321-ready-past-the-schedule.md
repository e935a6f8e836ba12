# 10321: a node whose RPC is down stays ready past the end of its schedule

Status: fixed

**Trigger.** Seed 10158 of the simulator of whole nodes. The only RPC hangs for 29 s, and the chain crosses into an epoch that the node has not stored.

**How it showed.** The node was ready, so its host signed four blocks, and the node refused them as not in the schedule. A standalone node would have stayed ready for as long as its RPC was down, while it took no block.

**Cause.** Readiness asked for the leader of the tip. But without an RPC only checked blocks move the tip, so it never leaves the schedule.

**Fix.** The node is unready while no RPC has given a slot for 3 s, no blocks come, and the last tip plus the time since lies outside the schedule. That claims nothing of the chain, only that the node can't know.

**Options that we did not take.**

| Option | Why not |
| --- | --- |
| Go by the tip's age alone | An RPC that repeats one slot shows a halted chain, which needs no further leaders. |
| Apply it to a host's tip too | A host sets the tip only when it changes, so its silence is also what a halt looks like. And that host gives the epochs itself. |
| Be unready once a host's block is refused | The first block would still be lost, and a node that leads nothing would never notice. |

**What is left.** Blocks count as coming for 6.4 s after the last one. So a node that gets blocks up to the schedule's last slot stays ready that much longer.

**Test.** `a_node_is_unready_once_its_rpc_has_been_down_for_longer_than_the_schedule_lasts`.
