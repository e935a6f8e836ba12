# Checks of the simulator that refused true answers

A failing seed of `nodes` is a bug in the node or in the check. A wrong check is replaced by one that allows only what the contract allows, and names the true cause. No seed, fault or workload changed.

| Seeds | What failed | Why the answer was true | The check now |
| --- | --- | --- | --- |
| 5230 | 1.3 s after a takeover, an observer named a gap with one unreachable peer, for a block that only the new primary held | It was still asking the old primary, and said that it had not heard from all | For 5 s after a takeover, a spare or an observer may do that if the old primary lacks the block too. A denial with no unreachable peer must still hold for all |
| 5552, 10136 | History said `unscheduled`: for the next epoch after a pause of 29 s with a throttled RPC, and on a wiped spare for an epoch before those that it had asked for | The node had no leader for that slot, and the contract asks for that gap | `unscheduled` is also allowed outside the schedule that the node's status gave just before the call, if its leaders come from an RPC or an upstream and its log lacks the block. Recovery still demands the block later |
| 10136, on the next build | The follower of a wiped node never got an ancestor from two epochs back | A node asks its RPC for no earlier epoch than the last, and the follower was told `unscheduled` | As with a host's epochs, a node owes no block from before the leaders that it can have: here, those of its window and of the last epoch, at its first start on this disk |
| 5842, 8235 | A subscriber had no `gap` 60 s after the last fault | With a window of 60 s, the slot's timer stands still while the node is cut off. In 5842 that lasted until 82 s, since the spare's primary waited for an epoch | A `gap` is due by the later of that deadline, and a window and 2.5 s after all nodes are ready. Blocks keep the old deadline |
| 31401 | Fewer than eight blocks were signed between the last node's readiness and the deadline | Two wiped nodes lacked the last epoch, so they were rightly unready until its blocks left the window, 2.4 s before the deadline. Eight slots take 3.2 s | Nodes must be ready by the same deadline. The blocks then get at least 5 s |
| 6700 | Two wiped entrypoints said that nobody had a block of the third member, which was down | [They can't know of it](bugs/10320-wiped-members-forget-the-others.md) | Once two members of a cluster without a list have lost their disks, one of those speaks only for peers in reach, until it has known every member |

The faults of the node among these runs were [bug 10160](bugs/10160-ready-on-the-word-of-a-replaced-primary.md) and [bug 10321](bugs/10321-ready-past-the-schedule.md).

## The audit's spare

One run of the audit's scenario `Moves` failed `no-silent-hole`. A spare ended a withheld parent 14.7 s after its child, where the window and 2 s are 12 s. Its primary had been dead for 3.2 s of that time, and the spare had said that it was cut off.
The contract stops a slot's timer while a node reaches no peer. The check allowed for that after a partition, but not for a spare without its primary, and now does for both. A consumer that reads to the end is still owed every ending.
