# Near relays, and parity that is held back

Parity is [no longer held back](all-parity.md), so the costs here are not today's.

## The problem

Sixteen seats at 50 ms should reach 2,500 members with an excess of 20 ms at p99, at a cost of 2.2. The tree with [lanes](lanes.md) was made for one large block at a time.
The model got seats, rounds, downlinks, a cost for each send and a bill of all traffic, and then showed this. Figures are p50; p99 in ms, on the real map, with 25 Gbit/s and 2% loss. Runs have 64 rounds in turns of 1.6 s.

| Round load, calm | Tree and lanes | Near relays | Limit |
| --- | --- | --- | --- |
| **Excess of a block** | 11.9; 88.5 | 8.2; 16.9 | 5 to 6 |
| **Excess of a round** | 16.1; 22.9 | 6.9; 10.4 | 5 to 6 |
| From the host to the relay | 16.5; 124 | 3.0; 100 | 2 to 3 |
| Waiting at the relay | 2.6; 516 | 2.0; 14 | 0 |
| One round of sends to all members | 4.2; 14.7 | 2.4; 14.7 | 1.05 |
| **Cost** | 4.58 | 2.05 | 1.39 |
| Of that, relays to all members | 3.08 | 2.01 | |
| Lanes | 1.48 | 0.04 | |
| Leaders, probes, witnesses, polls and repair | 0.009 | 0.001 | |
| Packets a second that a member sends for probes, witnesses and polls | 44, 138, 6 | 22, 13, 3 | |

The limit for the excess is two checks of 0.5 ms, a hop inside the leader's site, a fragment's 2,500 copies on the wire, and 1.5 ms for the log. That for the cost is 32 datagrams of 1,268 bytes for 30,816, 2% loss, and blocks' last sets being half empty.
The slowest 1% of fragments are those of leaders with too few members near them, which go down the tree.

So the time went on the way to far relays, and the bytes on lanes. A slot of 50 ms is all "end", so every set took ten lanes. Those filled the uploads, and the leaders' substitutes then doubled positions, since a replaced relay still sent its own.

Wrong guess: that probes were the problem. They were under 0.0001 of the cost. No knowledge of relays is shared, so no liar can spread any. A leader that steers only stops probing those who have answered.

## The idea

Holding parity back on the tree saves bytes, but not time. Lanes save time, and cost bytes. But the triangle inequality that times the lanes also says that relays beside the leader add almost nothing for any receiver.
With those, one copy does both, and an echo comes within 10 ms, so a shortfall is known while there is still time.

![Cost against excess](near-relays.svg)

| Seed 2, without repair | Calm: block, round, cost | Blocks that need repair | A third of the stake withholds | Need repair |
| --- | --- | --- | --- | --- |
| Tree and lanes | 90, 22, 4.54 | 0 | 217, 247, 4.44 | 0 |
| Tree, all 64 positions, no lanes | 118, 63, 2.88 | 0 | 237, 296, 2.81 | 0 |
| Tree's stakes, 48 positions | 113, 53, 2.15 | 0 | 171, 100, 2.09 | 15 |
| Near, 64 | 13.4, 9.0, 2.80 | 0 | 17.8, 17.6, 2.74 | 1 |
| Near, 56 | 13.7, 9.5, 2.55 | 0 | 16.5, 17.8, 2.57 | 2 |
| Near, 48 | 14.7, 10.3, 2.27 | 0 | 19.1, 18.7, 2.30 | 2 |
| **Near, 46** | 15.0, 9.6, 2.17 | 0 | 21.7, 20.8, 2.18 | 3 |
| Near, 44 | 14.3, 8.4, 2.08 | 0 | 21.6, 18.0, 2.14 | 2 |
| Near, 40, whatever the loss | 15.6, 8.4, 1.86 | 156 | 26.4, 39.0, 2.03 | 75 |
| Near, 38, whatever the loss | 18.8, 14.9, 2.02 | 1,758 | 30.7, 27.1, 2.07 | 1,161 |

Times are p99, and the counts are of 2.6 and 1.7 million. So nearness by itself gains the time and the lanes' bytes, and holding back by itself gains 0.6 of the cost. 46 is the most that stayed under 2.2, and the slack is for receivers with bad links.
The variants are switches of the commit "Give near relays and the reserve switches, for the journal". The first two rows are still the model's `--tree-only`, and `--no-zones` with it.

| Seeds 2 and 3: a block's p99, and cost | |
| --- | --- |
| **Rings of 8 and 25 ms** | 14.7 and 14.3; 2.27 and 2.20 |
| One ring of 25 ms | 26.3 and 26.2; 2.25 and 2.13 |
| A third ring of 45 ms | 16.1 and 14.3; 2.22 and 2.20 |
| A third ring of 80 ms | 22.7 and 51.6; 2.26 and 2.06 |
| A backlog of 6 ms in place of 3 | 15.2 and 15.7; 2.28 and 2.12 |

## What went wrong on the way

- **The tree's relays sent what was held back,** on recovering the set or hearing the position from its near relay. No flag in the datagram says that a leader steers: a trailer would make every receiver copy every packet. The rule goes by the members' versions.
- **Witnesses never saw the duplicates of a finished set,** since the port drops those. So on real nodes they accused the slower half of every set. The model had no such fault.
- **A few liars can be all of a leader's near relays.** If they send only to the leader, witnesses see nothing, and a witness that sees nothing was excused. Such a fragment now counts as lost.
- **Slow machines made every set look short,** and sending it again doubled the load. The wait now follows the echoes' lateness. At first the echoes of what was sent again counted too, so the wait grew with each withheld set.
- **The leader kept only 20 fragments of a set** past 8,192. When the largest site failed at full load, sets from the 128th on then reached nobody: 3,769 of 90,000 blocks needed repair, and 14 once such sets were kept whole.
- **One lost report passed for two doubts,** since it covers many runs. By the end of a calm turn at peak load, most near relays were accused, and the cost was 2.78. It is 2.37 now that doubts must last for two reports, and only most witnesses take a relay away.
- **Untried relays got any fragment,** so where the smallest nodes withhold, 495 blocks needed repair. With only trials for them while they lose much, 2 did.
- **With seats, "the next leader" was the next seat's,** witnesses were heard for only three slots, and a key with two seats had lanes in one. All three go by seat now.

## The targets

| Modelled, at round load | Target | Tree and lanes | Near relays |
| --- | --- | --- | --- |
| A block's excess at p99 | 20 | 88 | 16.9, and 14.8, 16.2, 13.9 and **21.6** on four more seeds |
| A round's | 20 | 23 | 10.4, and 9.8, 12.4, 14.0 and 11.1 |
| Cost in the calm | 2.2 | 4.58 | 2.05, and 2.11, 2.03, 2.06 and 2.06 |
| Four hostile seats, and a fifth withholds from one seat: blocks lost | 0 | 0 | 0 |
| The same: a block's excess, and a round's | 45 | 75 and 26 | 27 and 17. The seat's own blocks: 29 |
| The same: cost, beside the calm | 40% more | 4.33, 5% less | 2.30, 12% more |
| A dark site: a round to 60% of all stake, after a second | 30 | 15 | 6.8 |

The hostile seats only send more, by the honest rules. Their bytes count on both sides of the cost. Seats start together, and their lags are those of the map.

| One proposer: excess, and cost | Tree and lanes | Near relays |
| --- | --- | --- |
| Full load | 17.8; 109, 2.99 | 17.6; 108, 2.33 |
| Peak load | 24.3; 167, 3.05 | 22.5; 164, 2.37 |
| Peak load, with a leader in Europe | 23.8; 60 | 21.5; 31 |
| A third sends only to the leader | 28.8; 143, 3.30 | 35.2; 505, 3.27 |

Before sends had a cost, the model gave the tree 12; 30 and 13; 92 on these seeds. A leader that opens ten lanes at peak load would need three times the sends that its four cores make.

With 10% loss on every hop, no block was lost, and the excess was 8.6; 44. Where one node in twenty loses 10% in runs of two, none was lost either, and about 4% of those nodes' blocks needed repair.

## Repeats beside lying witnesses

Where a third of the stake sends only to the leader, the next leader's excess had risen from 5 ms to 36 or more. In every such slot the leader's upload was over 5 ms behind, so it left out the next leader's copy.
Three liars among nine witnesses make every set look lost. Once one set did come back, the leader repeated all that it had kept, to relays that had it already. Near relays keep sets whole, which made those bursts larger.

| Seeds 1 and 2, without repair | Excess: p50; p90 | Next leader at p99 | Blocks that need repair, of 76,000 |
| --- | --- | --- | --- |
| Tree and lanes | 31; 97 and 29; 248 | 5 and 6 | 3,395 and 6,347 |
| Near relays | 35; 145 and 40; 212 | 64 and 113 | 3,726 and 6,276 |
| A position that only a third of the witnesses lack releases no parity | 35; 110 and 36; 261 | 5 and 83 | 3,549 and 6,615 |
| It also counts as back | 37; 102 and 39; 149 | 76 and 86 | 2,141 and 3,455 |
| The reserve leaves a position that has an understudy to the repeats | 35; 123 and 33; 167 | 5 and 82 | 3,422 and 5,354 |
| **Such a position is not repeated** | 32; 106 and 30; 127 | 5 and 5 | 3,208 and 5,120 |
| That, with the fourth row | 33; 98 and 28; 120 | 5 and 5 | 1,776 and 2,990 |
| That, with the fifth row | 30; 99 and 30; 123 | 5 and 5 | 1,865 and 3,292 |

The rule that was kept also asks for an echo, so that a burst which the leader's link drops is still repeated. With repair it gave 32; 385, 30; 710 and 27; 150 at p50; p99 on three seeds, and 5 ms for the next leader.
Round load did not change: 8.2; 16.7 at a cost of 2.05 in the calm, and 14; 27 at 2.31 beside hostile seats. The last two rows may gain more, but each count hangs on two to four slots. The other variants were not committed.

Wrong guess: that near relays had raised the p99 from 143 to 505 ms. One slot is 2% of a run, so the p99 follows the witnesses' draw, and the same seed later gave the tree 565 and near relays 471.

## Real nodes

[Relay](../docs/internals/relay.md#the-model-against-real-nodes) has the runs beside the model. They were made before witnesses had to prove a relay. The cost agrees within 3%, medians within 5 ms, and p99s within 7 ms, but for 19 ms with withholders.
A first run of the four seats, on an earlier commit and as busy a machine, had a p99 of 65 against the model's 29.
Sixteen seats on 72 nodes, in rounds of 400 ms and 300 kB, gave 30; 78 against the model's 10; 46, a round's excess of 9.5; 13 against 5.6; 12, and a cost of 5.40 against 5.13. No block was lost.
All seats send at once there, and the rig handed over 7% of the packets more than 5 ms late. So that run does not confirm the model's excess of a block, and the rig can't carry round load itself.

| One proposer, 80 nodes | Excess | Cost |
| --- | --- | --- |
| All of this version | 7.1; 20 | 2.21 |
| One in sixteen of 0.7.0 | 7.0; 19 | 2.37 |
| Every second of 0.7.0, so that nobody steers | 8.3; 22 | 3.03 |

None lost a block.

## What stands in the way

- **A turn's start.** A new leader sends all 64 until witnesses have proved its relays, which takes 250 ms in Asia. With turns of four rounds, a block's p99 is 24 ms and the cost 2.32, and a member sends 151 probes and answers a second.
  Members could prove relays by the other seats' fragments that they get. That was not built.
- **Leaders with few neighbours.** One proposer at peak load needs 7 Tbit/s of relays, and Tokyo has a third of that. The rest goes down the tree, and the leader's sends allow only some lanes.
  That is why its p99 is no better than the tree's: 30 ms with a leader in Europe, 101 in America and 231 in Asia.
- **Half of the median is the relay's own round:** 2 ms of gathering, and 2.4 ms for 2,500 sends on four cores.
- **Small sets and small blocks.** A set holds nothing back below k + 6 positions, and a block of 1 kB in a 32:32 set still costs 46 datagrams.
- **A leader that dies while it holds parity.** On 75 real nodes, it was stopped 10 ms after its submit, just as a fifth of all packets began to be lost, or a third of the relays to withhold.
  All 16 blocks whose next leader had got its copy came within 270 ms. The two whose next leader was down too were lost. With a steady loss of a fifth, none of nine was.
- Bugs [10120](bugs/10120-relays-that-hide-from-a-far-leader.md), [10121](bugs/10121-heavy-loss-accuses-honest-relays.md), [10140](bugs/10140-near-relays-share-the-leaders-link.md) and [10230](bugs/10230-a-lossy-member-falls-behind.md).
