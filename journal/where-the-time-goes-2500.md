# Where the time goes among 2,500 members

## The question

From a leader's submit until each of 2,500 consumers holds the block durably, where does the time go, and what gives way first as blocks grow? It is asked for one proposer at 200 ms, for sixteen seats at 50 ms, and while a site has no power.

One machine can't say. A member of a chain with sixteen seats takes over 0.3 cores however small the blocks are, so 2,500 need 750. And each fragment's relay makes 2,499 sends, which no smaller cluster shows.
The [last large run](records-and-observers-at-scale.md) had 68 nodes on each machine and no stamps, so it gave only totals, and those were mostly waits for a core.

## The rig

| Part | Setting |
| --- | --- |
| Machines | 250 virtual machines with eight EPYC cores and ten members each. The hypervisor took 12 to 15% of the median one's time, and up to 66% |
| Network | Europe has 60% of the machines, America 25 and Asia 15, at round trips of 92, 225 and 147 ms. Every hop loses 2%. The MTU is 1,500 |
| Members | Real stakes, a peer list, `owners = 1`, and a consumer each that checks every byte. A release build with stamps and without link-time optimisation |
| Clocks | Set once, and then measured every second, since they drift by up to 0.05 ms a second. What is left is 0.3 ms or less on nine machines in ten, and 2 ms at worst; 9 ms in the run that overloaded the links |

[Fleet](../docs/internals/fleet.md#where-the-time-goes) has the steps. Four cores were the plan, but in a trial on six machines ten members with sixteen seats kept six cores busy.
Sixteen seats use sets of 2:2, since in 32:32 even blocks of 1 kB would be 205,000 packets a second for each machine. One round in eight of that run is timed.

**The tunnels between the machines are the rig's limit.** With no node running, they did this:

| Bare datagrams of 1,248 bytes | Time added to the direct delay, ms |
| --- | --- |
| One to each of 2,500 members, from the quickest of 12 machines: until 50%, 90% and the last had come | 15, 31, 40 |
| The same from the median machine | 47, 77, 100 |
| All to all, 10,000 a second from each: p50; p99 of a small datagram beside them | 1.8; 138 |
| 20,000 a second | 22; 1,060 |
| 40,000 a second, of which 13% were lost | 129; 3,308 |

So a machine carries about 150 Mbit/s in time, and each member gets a tenth of that. A card of 10 Gbit/s would send the burst in 2.5 ms.

## The first table

This is the code of "Let the batch of a late set come after the others in the script of bug 2512". Times are in ms from the submit of a block's last set. Each column is 10 s of one run.

**The limit** is the direct delay from the leader, and 17 ms more: 15 for the quickest machine's burst to reach half of the members, and 2 for a sync on a machine with no stolen time. With a 10 Gbit/s card for each member, it would be 3 ms more.

| p50; p99 | One proposer at 200 ms, 30 kB | Sixteen seats at 50 ms, 1 kB each | One proposer, while America has no power |
| --- | --- | --- | --- |
| Until a consumer holds a block | 114; 262 | 192; 857 | 69; 221 |
| Its excess over the direct delay | **66; 227** | **145; 826** | 53; 149 |
| The limit of that excess | 17 | 17 | 17 |
| Until 80% of the stake holds the round | 147; 280 | 413; 873 | 135; 177 |
| The limit of that | 63; 129 | 115; 126 | 129; 129 |
| IP bytes sent for each byte of a block | 2.9 | 8.6 | |
| The same for one copy of each position | 2.7 | 5.1 | |
| Blocks that were exact at every consumer, in the whole run | all 675,000 | all 12,000,000 | in the first column's run |

A second run with one proposer had an excess of 64; 184, and a quorum of 149; 203.

| When 50%, 90% and the last had finished, for the median block | One proposer | Sixteen seats |
| --- | --- | --- |
| The leader's node has sent it | 5 | 17 |
| A relay has its fragment | 49, 118, 136 | 108, 245, 312 |
| A relay has sent it to all | 65, 136, 190 | 144, 336, 368 |
| A member's kernel has k fragments | 104, 149, 200 | 146, 213, 776 |
| The member has recovered the block | 106, 150, 208 | 149, 220, 851 |
| It is durable | 113, 160, 272 | 169, 281, 1,247 |
| The consumer holds it | **114, 161, 277** | **177, 320, 1,449** |
| The direct delay | 1, 112, 112 | 1, 112, 112 |

| Mean time of a delivery: the quickest 90%; the slowest 1% | Kind | Whose | One proposer | Sixteen seats |
| --- | --- | --- | --- | --- |
| Direct delay | waiting for distance | nobody's | 42; 15 | 40; 32 |
| Detour by way of the relays | waiting for distance | the product's | 6.8; 8.2 | 1.2; 1.1 |
| The leader's node | computing, or waiting for a core | both | 5.9; 14 | 33; 181 |
| First hop, and a far relay in place of a near one that lost its fragment | sending | both | 6.0; 86 | 27; 108 |
| The relay's queue | waiting for a batch | the product's | 0.7; 1.2 | 2.1; 1.9 |
| The relay's send calls | sending | both | 9.9; 13 | 12; 15 |
| Second hop, with loss and repair | sending | mostly the rig's | 31; 82 | 39; 355 |
| Check and recovery | computing, or waiting for a core | both | 0.8; 3.8 | 3.1; 32 |
| The ledger, and the commit before | waiting for the disk or a core | both | 0.4; 4.7 | 13; 141 |
| Write and sync | disk | mostly the rig's | 7.3; 44 | 12; 58 |
| Hand-over to the consumer | computing, or waiting for a core | both | 0.7; 3.1 | 10; 154 |
| In all | | | 112; 274 | 192; 1,080 |

| The median machine's eight cores | One proposer | Sixteen seats |
| --- | --- | --- |
| Members, computing | 8% | 42% |
| Members, sending | 0.4% | 2% |
| The tunnels' two processes | 6% | 16% |
| The kernel's own threads; the checker | 3%; 1% | 7%; 3% |
| Stolen | 12% | 15% |
| Idle while a write is under way; otherwise idle | 1%; 70% | 3%; 14% |
| A member's wait for a core, over its time on one | 0.3 | 3.4 |
| The disk is busy | 13% of the time | 85% |
| Packets sent a second | 3,800 | 23,000 |

### Why the last were last

- **One proposer: a slow leader, or too few near relays.** One block had half of the slowest 1%. The leaders of that 1% had a median of 58% of their time stolen.
  Below it, a tenth of the deliveries took about 80 ms longer because fragments had to come back from another site.
- **The very last member of a block is on a slow machine,** whose median stolen time is 49%. From the k-th packet to the consumer takes 2.9; 10 ms on the 56 machines with under 5% stolen, and 22; 116 on the 50 with over 25%.
- **Sixteen seats: the machines are full.** Five of them, four with about half of their time stolen, had half of the slowest 1%. So this column mostly times the rig. What it says of the product is how much work it asks for.
- **Small stakes wait longer,** by design. The members beyond 90% of the stake get each fragment 23 ms after the first.

### Raising the load

| Load | Packets a second from a machine | A small datagram's added delay | Excess | Blocks |
| --- | --- | --- | --- | --- |
| One proposer, 30 kB | 3,700 | 1.0; 71 | 64; 184 | all |
| 120 kB | 18,600 | 14; 297 | 85; 507 | all |
| 240 kB | 36,700 | 140; 9,475 | 3,116; 27,963 | 99.6% by the run's end |
| 360 to 720 kB | 36,800 | about 900; 23,000 | about 20,000 | 78% |
| Sixteen seats, 2.8 kB each | 35,800 | 67; 2,056 | 599; 3,791 | all |

**The machines allow blocks of 120 kB,** which is 0.3% of peak load, and with sixteen seats hardly 1 kB. Nodes broke where bare datagrams do, and no packet was lost at a node's socket.
The run with one proposer ended 12 s after its last slot, with 41,813 of 562,500 blocks still missing and none wrong. So its verdict is `FAIL`, and `PASS` for the first 20 s. Whether the rest would have come was not tested.

### A site loses power

America's 620 members were cut off, lost power 3 s later, and were started again after 21 s more. They had caught up after 5.4 s at the median, and 8.6 s at worst.
The others' excess was 59; 180 while they did, and 67; 201 in the 15 s after. Blocks that America led in those first 3 s reached the others once it was back, 30 s late.

### What is the product's

| Finding | Measured |
| --- | --- |
| The tree is blind to sites, and a block that leaves early in its slot gets no lanes | With an American leader, American members wait 91 ms longer than they must, and Asian ones 85. Europe has 60% of the duty, but 30 to 45 of a set's positions by chance. With 37 or fewer, which is over a third of its blocks, about two thirds of its members take over 92 ms. With 43 or more, mostly under a tenth do |
| One fragment is 2,499 send calls | They take 15 ms at the median, on one thread and into a tunnel. With sixteen seats a round has several, and takes 35 ms |
| The leader's node is slow to lay out its first hop | 2.8 ms for one set, against 1.1 among 60 members. The check takes 1.1 and the sends 0.8 |
| Small blocks cost by the block | A member takes 0.36 cores for sixteen blocks of 1 kB a round, over two thirds of it in the ledger, the pool and the API. Its disk gets 6 bytes for each byte |
| A slow network gets more packets | With sixteen seats a member gets 6.85 copies where it needs two: 4 positions, 1.9 by lanes, and 0.95 that the leader sends again because echoes are late. On full links, polls for stalled slots rise from 0.1 to 21 a second |
| A poll's answer grows with the seats | It has 65 kB, which makes 160 to 200 kB/s in the calm. With one proposer it is 3 kB/s |
| `Produce` cuts every block into sets of 32:32 | A block of 1 kB would cost 80 times its bytes |
| A restart of many members costs all the others | After 620 came back, each member sent about 5 MB in 25 s that was neither relay nor repair. The likely cause is the exchange of records, which sends a 64th of the book for each record that differs. It delayed no block, and was left |

## The second table, with near relays

This is the code of "Record the run of sixteen seats on real nodes". It has [near relays](near-relays.md), batches across seats, and cheaper commits and polls, so the runs don't give each change's own gain.
The cluster had the same shape, on other machines. They were quicker: a bare burst took 13, 29 and 43 ms from the quickest, and 36, 59 and 84 from the median one. So the limit of the excess is 15 ms.

| p50; p99, with the first table's in brackets | One proposer, 30 kB | One proposer, 120 kB | Sixteen seats, 1 kB each |
| --- | --- | --- | --- |
| Until a consumer holds a block | 81; 199 (114; 262) | 210; 1,550 (127; 543) | 175; 1,270 (192; 857) |
| Its excess | **48; 120** (66; 227) | **162; 1,457** (85; 507) | **127; 1,228** (145; 826) |
| Until 80% of the stake holds the round | 118; 189 (147; 280) | 244; 1,615 (177; 321) | 508; 6,525 (413; 873) |
| The limit of that | 60; 127 | 60; 127 | 115; 125 |
| IP bytes sent for each byte | 2.9 (2.9) | 3.2 (3.7) | 8.9 (8.6) |
| Packets that the senders' links dropped, with the 2% | 9% (4%) | 14% (9%) | 9% |
| A member's cores | 0.05 (0.06) | | 0.28 (0.36) |

The next 10 s at 30 kB had an excess of 48; 254, and a quorum of 115; 330. Both runs passed, with all 437,500 and 12,000,000 blocks exact. They ended with 5 s of 240 kB, at an excess of 1,108; 5,676, and of 2.8 kB a seat, at 462; 4,756.

| When 50%, 90% and the last had finished, for the median block | One proposer, 30 kB | Sixteen seats |
| --- | --- | --- |
| The leader's node has sent it | 4 | 8 |
| A relay has its fragment | 7, 11, 28 | 86, 198, 233 |
| A relay has sent it to all | 23, 43, 84 | 115, 249, 296 |
| A member's kernel has k fragments | 58, 138, 175 | 137, 208, 681 |
| The member has recovered the block | 59, 139, 180 | 140, 212, 794 |
| It is durable | 70, 145, 237 | 157, 262, 1,093 |
| The consumer holds it | **71, 146, 240** | **162, 283, 1,196** |
| The direct delay | 1, 112, 112 | 1, 112, 112 |

| Mean time of a delivery: the quickest 90%; the slowest 1% | One proposer, 30 kB | Sixteen seats |
| --- | --- | --- |
| Direct delay | 40; 34 | 40; 46 |
| Detour by way of the relays | 0.7; 0.7 | 0.8; 1.2 |
| The leader's node | 4.2; 4.9 | 19; 134 |
| First hop | 2.3; 3.3 | 27; 37 |
| The relay's queue and its send calls | 8.0; 8.2 | 14; 34 |
| Second hop, with loss and repair | 22; 60 | 47; 2,804 |
| Check and recovery | 0.7; 5.5 | 2.9; 18 |
| The ledger, write and sync | 6.6; 63 | 22; 143 |
| Hand-over to the consumer | 0.6; 3.7 | 6.3; 111 |
| In all | 85; 183 | 180; 3,328 |

| The median machine's eight cores | One proposer, 30 kB | Sixteen seats |
| --- | --- | --- |
| Members, computing; sending | 6%; 0.4% | 33%; 2% |
| The tunnels; the kernel's threads; the checker | 6%; 2%; 1% | 17%; 8%; 3% |
| Stolen | 10% | 18% |
| Idle while a write is under way; otherwise idle | 1%; 76% | 5%; 18% |
| A member's wait for a core, over its time on one | 0.3 | 3.3 |

**While the links have room, the detour is gone.** It and the first hop fell from 13 ms to 3, and in the slowest 1% from 94 to 4. The 9 ms less in the second hop may be only the quicker machines.
The last are now members of slow machines, half of them for the second hop and half for the sync. No bytes were saved, since each leader here has one slot: it sent 61 to 64 positions, and 12 of them twice on average.

**On full links it is worse than before,** which is [bug 10140](bugs/10140-near-relays-share-the-leaders-link.md). The members on the leader's own machine answer its probes soonest, so they relay for it, and fill the link that its first hop needs.
With sixteen seats, two blocks had half of the slowest 1%. Only one relay got its fragment of each, and it was on the leader's machine, so everyone had to repair.

### What stands in the way

At 30 kB the typical excess is 48 ms, which is three times the limit. Of that, 33 are a relay's 2,499 sends and their way through the tunnels, where bare datagrams take 36. Another 6 are the sync. Only about 9 are the nodes' other work, and the leader has 4 of them.
So these machines can't show more. That needs a link for each member, or fewer sends for each relay.

## Wrong guesses

- **That the second table's slow blocks hit the small stakes,** which are last in a burst that a link cuts short. At 120 kB, 29% of the largest 700 members' deliveries had an excess over 300 ms, and 33% of the smallest 1,500's.
- **That the machines would carry 240 kB.** Six of them carried 480 kB, at 54,000 packets a second. There a tunnel put eleven datagrams for one peer into each of its own packets. Among 250, it gets one or two.
- **That the quickest round trips of a run's first and last thirds would give a clock's drift.** On full links no late round trip was quick, and two clocks came out a second wrong. The rig now fits a line to the quickest fifth.

## What a run with a machine for each member still lacks

The rig needs no change for 100 to 200 members with a machine each, a site's power cut, or a partition. For the rest, the testnet has since gained `--slot-change` with `--proposers`, `--hostile-seats` in a cluster, and `--fault-stake`.
Together they passed with six members on one machine, and have not been tried across machines. These are still missing:

- **The change of seats comes from the nodes' settings,** and not from `SetEpoch`.
- **The seat that signs two versions sends them straight to 64 members.** In sets of 32:32 that is 82,000 packets a second from one machine, which no tunnel carries. Two hostile seats leave it out.
- **Withholding needs `nft` on each machine,** and the table times the withholders too.
- **The model's figures for the same run.** Its `--sites` are of equal size.

A third of such a machine's link is about 6,000 packets a second, or 150 kB in a round of 50 ms, in sets of 4:4 without lanes. Sixteen seats in sets of 32:32 are at least 20,480, which is all that it carries.

The trial and the two clusters took 527 core-hours. Starting 250 machines takes 165 s, which was a third of that.
