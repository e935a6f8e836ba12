# 210: with over 33 members, History overlooks a second version

Status: fixed

It was a limit in the manual, and a model showed it on real nodes.

**Trigger.** Only a peer outside the eight that list every slot holds another version of a block, and no block that the call reads names it.

**How it shows.** The call gives one version, and ends well. A child of the other version still brings it, and so does `FetchBlock`.

**Cause.** The other peers are asked only about slots that seem empty. Far links come from the same eight.

**What the contract asks.** It gives the caller each version that any peer's log holds, and lets a sample of peers delay an answer but never make it false. It sets no time for the end of a call.
Until a peer has answered, the caller can't tell a cluster in which it holds another version from one in which it does not. So an exact answer takes a call to every member, and no design is both exact and quick.

**Options.** Only the last was built. The figures are arithmetic, for 2,500 members.

| Option | Verdict |
| --- | --- |
| Every peer lists every slot first | Exact. But every call, even for one block of the node's own log, waits 40 s for its first block. Fills would keep up the [storm](../handshakes-in-a-large-cluster.md). |
| Ask all peers about slots for which a source lists a conflict | It misses the version that nobody has compared yet, which is this case. One liar's claims would also bring on the first option. |
| Ask the others at the end of the call | Chosen. The blocks come as soon as before. |

[Bug 332](332-second-version-out-of-order.md) has since moved the round before the blocks.

**Fix.** Before a call ends, each peer that can be reached lists the slots that it was spared, the 32 after the range, and its far links. So a child that one peer keeps now shows its missing parent too.
A call forgets its blocks after 65,535 slots, so a longer range has such a round for each stretch.

**A wrong guess.** This record had said that a fill hangs up before it pays. It does not while its range has a skipped slot. A fill takes one block of each slot, so it now sets `skip_last_round`, and costs what it did.

**Tests.** `a_version_or_a_child_that_one_peer_of_a_large_cluster_keeps_is_not_overlooked` and `a_range_longer_than_the_call_remembers_has_its_second_versions_and_no_block_twice` fail with their planted fault. The script `history_overlooks_second_version.py` passes.
Two tests bound the requests of a call. They keep their limits for a call without the round, and have new ones for the round.

**Cost.** With over 33 members, a call ends later by one paced handshake for each member: 40 s among 2,500. Each peer lists the range at 64 blocks a request, so 10,000 blocks that all of them keep take about 12 minutes.
A paused peer adds 22 s, and a node that is cut off tries every peer twice. A version from the round comes after the other blocks, not in order. When 149 of 150 members on four cores called at once, each got the block and ended within 28 s. No larger cluster was run.
