# Catching up from far away

On real machines, version 0.3.0 fetched 15 MB/s from peers that were 200 ms away with 2% loss, and 80 MB/s from near ones. Full load adds 100 MB a second to
the peers' logs, so a far node would never catch up. There were four suspects: the open allowance, one request at a time on each connection, the choice of partners, and TCP.

Loopback has no round trip and the kernel at hand had no `netem`. So `bench/far.py` joins two network namespaces by TUN devices, and delays, drops and reorders
single packets of 1,500 bytes. It reproduced the fault: 0.3.0 took 505 MB from near peers in 2.2 s, and had not got them after 60 s at 200 ms.

## Where the time went

First, bare TCP with BBR over that link, to see what any design could get. Each figure is the mean of the last four of eight seconds.

| Connections | 1 | 4 | 16 | 48 |
| --- | --- | --- | --- | --- |
| MB/s | 4.7 | 15 | 69 | 173 |

One connection is held to about 4 MB/s, probably by the 4 MiB that Linux lets a send buffer grow to: each loss holds the window for a round trip or two. All of them needed 3 to 4 s to reach that rate.
So TCP explains a factor of three against the target with 16 partners, and the rest was ours. Switches were then added to 0.3.0, one at a time (505 MB, one run each, on a busy machine):

| Change | MB/s |
| --- | --- |
| None | under 8 |
| A request is quick within 400 ms **and four round trips** | 16 |
| Also no limit of 40 MB in all, and further partners at once | 35 |
| Also 48 partners, and a first allowance of 512 indices | 57 |

The first row was the main cause. An allowance grew only if a request was durable within 400 ms. At 200 ms with loss, none ever is, so each partner stayed at its first 150 kB.
The server's one request at a time was no cause: it hands an answer to the kernel in a few milliseconds, and goes on to the next.

## What was built

| Option | Result | Verdict |
| --- | --- | --- |
| Times that grow with the round trip, counted up to 300 ms | see above | Kept, as `repair/allowance.rs` |
| 48 partners for any backlog | a near node fell from 170 to 97 MB/s on eight cores, probably because partners that share a slot each read all of it | The number also follows the distance |
| Asking a second partner after 1 s and four round trips | 28% of the bytes came twice | Eight round trips: 2 to 3% |
| An allowance that grows three times as fast while requests are very quick | 68, 75 and 68 MB/s against 68, 76 and 76, and up to 14% came twice | Dropped. TCP's own start is the limit |
| A larger send buffer | needs `net.core.wmem_max` raised on the *peer*, and lengthens the queue in front of live repair | Not tried |
| 1.5 MB for the answers of each partner, as before | 48 partners would take 72 MB, outside the memory plan | Requests are half as large. Each connection has room for one answer, and long ones share 7.5 MB |

On a quiet 32-core machine the far node then runs at 160 MB/s from its fifth second on, where the near one runs at 320 to 370. With TCP's start, 757 MB take 10 to 11 s against 2.2 to 3.4.

`serve-rate` was raised from 100 to 256 MiB in 2d61720, since it caps a node with one or two peers under 200 MB/s. That was done without a run at full load, and was taken back. With four nodes on one disk
and one of them catching up, the peers' p99 was 197 ms, where 0.3.0 had 11. Both rates then ran in turn (5ced7d4 and f545888, `catch-up:62`):

| `serve-rate` | Caught up after, s | The peers' p99, ms | CPU time that the host held back, s |
| --- | --- | --- | --- |
| 256 MiB | not within the run, 28, 28 | 9,961, 147, 65 | 3, 5, 10 |
| **100 MiB** | 20, not within the run, 27 | 8.4, blocks missing, 125 | 1, 370, 32 |

The higher rate failed on a quiet host, and the lower one only on a disturbed one. Catching up faster than the shared disk can write seems to cost more than it gains. The target of 15 s is missed either way:
three peers need about 12 s to serve the outage, and the consumer is served only then, with 4 GB to read.

A cluster with few far members still gets only 4 MB/s from each of them. More connections to one peer would be the next step.

## Polls on light nodes

A profile of 24 light nodes showed about five polls for each slot, on a network that lost nothing worth repairing. A block of two sets pauses for 200 ms in its middle, and the slot
counted as stalled. Across sites it is worse: the runs of one set come from different relays up to a round trip apart, so most sets look like holes for 100 ms. That made
a node poll every partner and open two new TLS connections, half of them to large stakes.

The first poll, to the nearest partner, is as before. The others now wait until the tree has had its time. Learning the usual pause from recent slots was considered and dropped:
liars would be feeding the estimate, and the round trips are already known.

With 2,500 nodes on the same 61 machines, repair traffic fell from 7.6 to 4.8 kB/s for each node, and the thread that serves peers and consumers from 1.03% of a core to 0.80%.
The price is that a set which the nearest partner withholds too is asked of the others up to 250 ms later.
