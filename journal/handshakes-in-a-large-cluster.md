# Handshakes in a large cluster

Two faults showed only with 2,500 nodes on machines that had no CPU to spare. In both, every node did a cheap thing at once, and the handshakes crowded out catching up.
All runs used the same 120 two-core machines, plan and faults as [the fleet of 0.5.0](fleet-of-0.5.0.md). Each is one run, and the hypervisor took 8 to 11% of the median machine.

| | 0.4.0 | 98ac3db | with paced moves (7803e21) | and paced comparisons (63e069b) |
| --- | --- | --- | --- | --- |
| Blocks missing at the end | 1,274 | 3,485 | 0 | 0 |
| Caught up after a third lost power: median and worst, s | 24, 46 | | 43, 180 | 34, 172 |
| after one machine was cut off | 24, 27 | | 105, 167 | 39, 45 |
| after a site was cut off | 26, 34 | | 38, 63 | 36, 54 |
| Descriptors of an undisturbed node, 20 and 60 s after the power came back | 51, 46 | | 70, 74 | 69, 48 |
| Delivery p99 of undisturbed nodes: median and worst, s | 0.51, 1.2 | | 0.44, 4.7 | 0.38, 1.3 |

A time over 100 s means that the node was still at work when the site was cut off, 46 s after the heal. The run with paced moves alone was built without link-time optimisation, so the last two columns differ by that too.

## A move

On 98ac3db, 15 of the 20 nodes on the replaced machine never caught up. No byte was wrong. That machine made 187,000 connections and took 137,000 in 205 s, where 50,000 each way would have done.
Each moved node greeted 2,500 peers, each peer called back, and peers that heard of the move from others called too. Most handshakes timed out in the queue and were made again.

The first guess was a fault of this version. A control with 0.4.0 had the same storm: 3 of 20 nodes caught up in 52 s, with 91,000 connections. In its full run it also left blocks missing on the moved nodes.
Its earlier run had passed, with an eight-core machine standing by.

Three changes went in together, so their separate gains are unknown (`peers/src/net/pacing.rs`):

- The number of greetings at a time shrinks when they take longer than three round trips.
- There is one announcement, and it skips peers that have already called.
- A peer waits a random time before it acts on a report, longer in a larger cluster, and doubles it after each try.

All 20 nodes were then ready in about 25 s, with 63,000 connections out and 66,000 in.

## Comparisons after an outage

That run passed, and its slow catching up was first put down to stolen time. The full control with 0.4.0 refuted that: its machines had idle time again 50 s after the power came back, and ours never did.
Nodes that no fault had hit held 30 more descriptors than on 0.4.0, for two minutes.

This version compares old blocks with every peer that was silent, to find a leader who gave each side its own version. A node of a large cluster has found over a hundred peers silent after such an outage, and called them four at a time without a pause.
A unit test shows it: 130 peers in the first 15 s.

| Option | Verdict |
| --- | --- |
| Compare with a sample of the silent peers | Not built: it could miss the only holder of the other version. |
| Call one further peer every 3 s, the sweep's pace, in clusters over 180 | Kept. The test has 7 peers in 15 s, and all 131 in the end. Partners and small clusters are as before. |

## What is left

Catching up of small blocks on saturated machines is still slower than on 0.4.0: 34 to 39 s against 24 to 26. In the first 30 s a node holds 20 to 30 more descriptors than 0.4.0 did.
The suspect, untested, is that transfers open their own connections, and a second one as soon as the first has any work. For 30 kB blocks, the partner's open connection would do.
