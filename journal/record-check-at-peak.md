# A record of clients, checked at peak load

The leader's path, the upload's budget, catching up, the commit and the readers were all rewritten for speed. A model that wrote none of that then ran real nodes under faults, recorded what clients sent and got, and checked the record against the promises.
Its leaders, consumers and checkers share no code with the product, and are not in the repository.

**No client got a wrong byte, a repeat, a splice or a false accusation.** It found one small bug, [10210](bugs/10210-a-bad-signature-drops-earlier-sets.md), which is fixed. In three runs a node that could not keep up lost blocks that its peers had trimmed. Those are [below](#runs-that-failed).

The machine was shared and very busy, so these runs judge answers. Their times are no benchmark.

## What the changes could break

| Change | Promise | What was checked |
| --- | --- | --- |
| A set is recovered by a guess of its coding, and fragments share buffers | Ranges and blocks are the leader's bytes, in order, of one version | Each range against what was signed |
| Commits have their own thread | An event is durable before it is given, and keeps its number through a crash | Numbers across kills and power cuts, the log read again at the end, and `log verify` |
| Readers read ahead, and gaps come in parts | A cursor or a follower's list resumes with no repeat, and no block goes missing in silence | Clients that crash, forget and change nodes. Each slot ends once, and each parent ends |
| Catching up and ancestors fetch many blocks at once | No peer's lie costs a block. Ready means caught up. A denial is sure | Each block that a peer keeps reaches each log and follower. History and fetch against the final logs |
| One budget for the upload | Repair never stops, and a dead peer costs the others no block | Blocks on a full link, and beside dead relays |
| Submissions and `Produce` use several threads | Ok means taken, `invalid` takes nothing, and no set gets two roots | Bad fragments and signatures in the middle of large calls |
| The relay keeps slices of the host's requests | The node stays within `memory-limit` | The leader's peak memory while its relays are silent |
| All of them | Lies are reported, and a cluster with 0.7.0 keeps its promises | Conflicts at every node, proofs, and catching up in both directions |

## Light load

| Cluster | Faults | Runs | Checks that held |
| --- | --- | --- | --- |
| One proposer: four members, a spare and three observers, with about 30 clients. 45 to 120 s of faults | Kills, pauses, wipes, old disks, 2\|2 partitions, lying leaders and forks. Eight runs had 2% loss, four had power cuts, and four had two to four nodes of 0.7.0 | 14 | 6.2 million, of about 100 kinds |
| Four members with 16 seats at 50 ms. One run had 32 seats, and one had a single seat. 93,000 blocks | The same but for old disks and 0.7.0, all with 2% loss. Each run ends with a wiped node whose followers want every ancestor while its peers are killed in turn | 9 | 12.5 million, of about 25 kinds |

A power cut is of a simulated drive under ext4, which keeps a random part of what no flush has covered.
In five of the second kind, a fifth member spoiled 10 to 50% of its answers with images. It flipped bits, shuffled, repeated, dropped, swapped or cut images, stayed silent, or hung up. In two of those, two honest peers had logs small enough to trim meanwhile.
The first checker caught all 31 faults that were planted in a copy of a record. The second was not tried that way.

The first checker was written for 0.7.0, and complained in five runs of what the manual now allows:

- Entries go on [past a lost set](../docs/solana.md#transactions-out). Near a fault, and in runs with loss, the check now asks only for one version and each batch once.
- On an idle chain, a live follower's lowest slot is below the tip. The check now allows that until the first block.
- Several streams with the host's token from one address got `busy`, at [their limit](../docs/internals/streams.md#remote-clients). That check was not changed.

## Peak load

Four or five members, each with two to seven cores, and logs in memory. Blocks of 40 MB were due every 200 ms, and consumers compared every byte. The logs held 7 to 11 s, so each outage lasted at most 1.5 s.
A leader that was a whole slot late skipped one. That took 0 to 20% of a run's slots, and at most 3% in eight of the twelve runs with one proposer.

| Faults | Blocks | Checked at consumers | Record |
| --- | --- | --- | --- |
| Kill, pause, a lying leader, 2\|2 | 102 | 1,224 | right |
| A machine that goes silent, a wipe, 2% loss | 117 | 936 | right |
| A lying leader throughout, with 2\|2, a kill, a wipe and 2% loss | 106 | 1,281 | right |
| Three power cuts | 149 | 1,192 | right |
| Leaders paused or killed in mid-block, two runs | 118 | 500 | right |
| Two members frozen, and members deaf to UDP, three runs | 256 | 1,077 | right |
| Two members of 0.7.0, with kills on both sides, a wipe and 2\|2 | 85 | 680 | right |
| 16 seats at about 175 MB/s, with a kill, a pause, 2\|2 and a wipe | 5,334 | 42,672 | right |

## On the last build

The short runs were repeated on the commit "Give what shutting in a flood had gained (9803), and let the pulses' node share its core".

| Run | Result |
| --- | --- |
| The first four seeds with one proposer, which have power cuts, 0.7.0 and loss | 1,650,701 checks held, and none broke |
| 16 seats with the lying peer and all faults | 1,382,378 checks held, and none broke |
| Bad signatures and fragments | as below |
| Peak load with a lying leader, 2\|2, a silent machine, a pause, a wipe and 2% loss | 104 blocks, 1,248 checked, right |
| 16 seats at round load's sizes, with a kill, a pause, 2\|2 and a wipe | 3,893 blocks, 31,144 checked, right |
| Peak load with two power cuts | 105 blocks, 837 checked. **One follower lacked three** |
| The same, with peers whose logs hold 15 s | 105 blocks, 840 checked, right. The node was also ready sooner |

## Runs that failed

- **A drive that barely carries peak load.** The simulated drive is slow, and after each cut its subscriber was still behind 6 s later, also with the build from before the rewrite. So the three-cut run above, and every other on that drive, missed the rig's limit of 5 s. On the last build it was unready for 4 s, and its follower then lacked three blocks that its subscriber got. The follower was told by `missing`.
  All logs held about 7 s, so probably every node had trimmed them, as in [bug 9025](../docs/known-issues.md#lost-blocks). With the build from before the rewrite on that drive, the follower lacked 25 and the subscriber 5.
- **A member with about one core** lost 56 of 121 blocks, and said `overload`. Another program had taken its second core. With both, the same run was right.
- **Members with three cores** were not current within the rig's 5 or 6 s in two runs, though they got every block. In one, that program had taken a core. The other is under the p99 below.

## The authors' leads

**A bad signature or fragment.** In 80 calls of `Produce` with 100 sets, no set got a second root, also when other bytes or a restart followed. Sets after the bad signature can go out, and that is harmless, since they are of the one version. Sets before it could stay behind, which was bug 10210.
With its fix the middle block of 40 MB took 172 and 195 ms, and without it 164 and 192, in turn. None of 36 submissions with one bad fragment was taken in part.
Python's asyncio gRPC gave its own "Internal error from Core" in 17 of the 27 calls that sent each signature singly, so their refusal was not seen. It seems to do that for a write to a call that has ended.

**A leader's memory.** With `memory-limit` at 256 MiB, two of three relays frozen and then all three deaf, the leader's peak was 152 and 164 MiB in two runs. No member passed 195.

**Repair on a full link.** Four members had 100 Mbit/s each, and a leader's duty was about all of that, with 0, 2 and 30% loss. Every block came. The p99 was 1.6, 3.5 and 2.0 s, and before the rewrite 1.6, 1.7 and 1.5, in one run each. So repair may be slower there now.

**The p99 of 1.7 s.** Five pauses of a leader did not bring it back, even with members of two cores. But a member with three cores that was overrun, by a second without UDP or by two frozen peers, got its blocks 2.2 to 2.3 s late for about 5 s, and then recovered by itself. The unexplained run's worst blocks were also 2.3 s late.
That fits the authors' guess of overrun cores. From reading alone, a part may be that repair leaves a slot to its backed-up sockets for up to 1.6 s after the slot's end. That was not shown.

## Not run

- Clusters of over five members, so no near relays and no held parity.
- Real round trips, floods, and faults at peak load that outlast the window.
- `Produce` under faults at peak load. Those leaders used `SubmitFragments`.
