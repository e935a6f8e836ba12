# Cluster tests that failed on a busy machine

Each failed once in a full run of the checks beside other work. In each, the node was right.

| Test | What it assumed | How that was shown | Now |
| --- | --- | --- | --- |
| `only_missing_positions_are_sent_and_a_hopeless_block_costs_no_request` | The peer starts within 2 s. After that, a slot 20 behind the tip is no longer live, and comes as whole sets. | 240 runs on crowded cores all passed. With a pause of 2.5 s put in, 6 of 6 failed in the same way. | Its slot is 4 behind the tip, and passes with pauses of 0, 2.5 and 8 s. |
| `a_ready_node_says_how_many_slots_it_has_yet_to_fill` | The one peer is ready first. A peer that is catching up counts as holding nothing. | 5 of 48 runs on crowded cores were ready with no block. | Two peers get ready first. 48 runs had no failure. |
| `a_node_that_cannot_catch_up_lets_consumers_read_before_it_trims` | The tip's block comes last. No slot waits for another. | By reading. | It waits for every block. |
| `a_node_that_is_catching_up_gives_peers_what_its_host_has_submitted` | A poll sees a block as soon as it is durable. After a restart, polls are answered from memory that repair's first step has yet to fill. | By reading. We first blamed a lag after each commit, and a second reader showed that there is none. | It polls until the block is offered. |

A model that had not written these changes found each as strict as before, with two remarks. No test now shows that a live slot far behind the tip gets only its missing positions.
And `slots_to_fill` counts old slots only once a partner has delivered one, so a node whose window comes first could be ready with a count of 0. That was not seen.

A first try at the third counted blocks in the predicate of `events_until`, and failed 48 of 48: that helper asks again about every event after each batch.

## A leader that did not stop

`source_restarts_meanwhile.py cut=36` once found its spare unready 60 s after the cut. Twelve reruns passed, and we suspected the spare's wait for its source. Then 3 of 96 runs failed, 32 at a time. The nodes had over 100 blocks where the script means to lead 40.

Python 3.11's `wait_for` drops a cancellation that comes together with the result. So the rig's leader went on, with more than the spare's link carries. The rig's calls now use `asyncio.timeout`, and 192 runs of 192 passed. No check, limit or workload changed.

## An audit whose own leader signed twice

`lost-syncs` failed once with wrong bytes and a false accusation, all in one slot. We first suspected packets from another scenario. The record showed a block of four sets, and 2.8 s later the usual leader's.

The scenario's liar signs the next slot that the usual leaders skip. Once faults end they skip none, so a leader signed that slot again, and its entry replaced the liar's in the record. The node was right about both. The leaders now leave such a slot out. No check changed.
