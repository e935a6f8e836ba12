# Catching up by measured room, and repair that yields

## The problem

Catching up ran at three times the default `serve-rate`, about 300 MB/s, whatever the links could do. On a slower link it kept the queue full, ahead of live packets.
And repair ignored packets that waited in the node's own sockets, so it fetched a second copy of them just when the node had no time to spare.

## The server's rate

`serve-rate` now defaults to 1 GiB, so the share of the spare upload, which was there already, sets the bound. That share covers only transfers, so live repair keeps about its old rate.

Four members on four cores each, full load with 300,000 packets a second, logs in memory, on a 32-core AMD EPYC with AVX2. Two overload runs used the other cores meanwhile.
The figures are from `peak.py do=calm:2,kill:30,wipe:0`, in turn with 0.6.0. The candidate also had that day's other changes.

| | 0.6.0 | Now | Target |
| --- | --- | --- | --- |
| Down for 30 s: ready after | 13.7 s | 7.1 and 8.1 s | |
| The same: consumer current after | not recorded | 9.3 and 11.1 s | 5 s |
| Wiped: current after | 15.0 s | 9.6 and 13.6 s | 10 s |
| The others' p99 meanwhile | 9 to 10 ms | 10 to 24 ms | 10 ms |

There were three runs of each. A time limit of 74 s cut off two of 0.6.0 and the slowest of this version, and a filter lost their figures. So the table flatters both.
The senders were up to 1.5 s late. The fetcher used 3.1 to 3.3 of its four cores and took in about 430 MB/s, so its CPU is probably the next limit. That was not profiled.

## The fetcher's link

`crates/repair/tests/pressure.rs` models three peers behind one link with an endless queue. Each cell has the rate in MB/s, and the queue's 90th percentile.

| Link and round trip | No pace | By the delay of polls | By the best rate |
| --- | --- | --- | --- |
| 12 MB/s, 2 ms | 12; 1.6 s | 12; 21 ms | 10; 21 ms |
| 125 MB/s, 2 ms | 125; 781 ms | 114; 17 ms | 109; 16 ms |
| 125 MB/s, 80 ms | 125; 703 ms | 10; 1 ms | 108; 19 ms |
| 500 MB/s, 10 ms | 500; 186 ms | not run | 432; 16 ms |
| 200 MB/s, each answer 20 to 80 ms late | 200; 442 ms | 51; 3 ms | 162; 9 ms |

**By the delay of polls** ("Try holding catching up to the delay of polls") shrank the allowance while each partner's polls came 15 ms late. Its 80 ms row is unfair, since the model then had no handshake and so misled its idea of the round trip.
The last row is what ended it. A busy machine delays polls as a queue does, and a guard by the delivered rate did not save it.

**By the best rate** needs no further message. It asks at 85% of the best rate, and tries more in one period of six. Noise only raises a maximum, so it errs towards the old behaviour.
Without a pause to drain, the queue from the start stayed at up to 600 ms for over 8 s. The table's figures are from the sixth second on: at the fourth, the slow far link still had 593 ms.
It costs 13 to 19% of a link. It was not run on a real shaped link. [Probes](catching-up-by-probes.md) were tried in its place.

## Overload

The suspicion was that one restart keeps a cluster near its CPU's limit down. Four members shared two cores.

- **A restart did not do it in any run that was calm before.** Three are recorded, two of 0.6.0 and one of this version, with a p99 of about 35 ms before. All blocks were on time afterwards. Four runs that were already late beforehand are recorded, and three of those collapsed.
- **A short loss of CPU does.** After four other programs took the cores for 4 s, 0.6.0 was still late 10 to 20 s later, in both recorded runs.

A node now notes when packets have waited in its sockets for 20 ms. It then leaves live slots to the tree for twice that wait longer, asks for less, and serves less. One build ran with and without that, in turn, at 390 sets a block:

| | Without | With |
| --- | --- | --- |
| Fetched by all four, in MB | 148, 283, 204 | 61, 7, 11 |
| Packets turned away or dropped, in thousands | 203, 429, 733 | 312, 166, 132 |
| Blocks of 61 that were lacking at the end | 2, 6, 7 | 4, 2, 4 |
| On time again within 12 s | none | none |

So repair's part is mostly gone, but it was not the main cause. The cores were nearly full even when calm, and the backlog outlasts the run with almost no repair.
At 440 sets, where the p99 was up to 140 ms before the fault, yielding was worse: 44 and 37 of 68 blocks were lacking, against 28 of 68 and 29 of 56. Past its limit, a node that repairs finishes some blocks at the cost of others.
The three rules were not measured apart. The machine was busy with other work.

### Against a control

Later, `overload_outlasts_restart.py` killed one member for 15 s, while a control without a fault ran on other cores. Other programs shared all of those. A cell has the other members' blocks that came within 1 s, of 40 in the 20 s after the member was ready.

| Members, and sets in a block | p99 before | Ready after | With the restart | Control |
| --- | --- | --- | --- | --- |
| Two on a core each, 429 | 10 ms | 4.6 s | 40 | 40 |
| The same, 686 | 10 ms | 10.0 s | 40 | 40 |
| Four on two cores, 267 | 19 ms | 9.1 s | 40 | 38 |
| The same, 324; the control had 294 | 67 ms | 18.5 s | 40 | 40 |

No block was lost, so a restart kept no cluster down. From 807 sets on, two members lost blocks with no fault at all, which may be what the first report saw.
Four members with 305 sets that lost their cores to 32 busy programs for 4 s had a p99 of 522 ms in the next 10 s, and then 38. One block reached no member. We suppose that the sockets overflowed, but did not trace it. A wiped member was not run.
