# How fast a node catches up

A node that was down for 30 s at full load is 3 GB behind, and has 30 s. Every figure here comes from a
32-core machine that was busy with other work (load average 40 to 150), with all nodes on one disk.

## Without live traffic

`KEELWAY_CPU=avx512 cargo bench -p keelway-node --bench catch_up`: an empty node takes 721 MB of blocks from
three peers.

| Version | MB/s | Read from disk by the peers |
| --- | --- | --- |
| One thread for each request; partners take turns within a slot | 135 to 144 | not measured |
| A request spread over four threads | 147 and 180 | 2,770 MB |
| The same, with logs in memory | 231 | none |
| Each fast partner has a slot of its own | 223 | 1,330 MB |

The rate stayed near 140 MB/s whatever the machine's load, which pointed at a limit in the design. Timing each
request showed 7.7 ms in the worker for 15 sets, against 0.6 ms to send and almost no wait for the rate limit.

The first guess was the latency of reading sets one after another, and threads helped only a little. The cause
was the log's read-ahead: three partners were asked for alternate 600 kB of one slot, so each read all of it.
At 223 MB/s of blocks, the three peers are near their default `serve-rate` of 100 MiB/s each on the wire.

A 40 MB block is fetched by id from peers in 0.55 to 0.92 s.

## Beside live traffic

`keelway testnet --nodes 4 --load full --faults kill --fault-nodes 1 --fault-seconds 30 --fault-gap 4
--seconds 56 --settle 15 --node-arg=--log-limit=4500MiB`

| Load | Result |
| --- | --- |
| `--scale 0.25`, before the two changes above | 560 of 560 blocks; caught up in 23.3 s; peers' p99 68 to 80 ms |
| Full, five tries, one of them with three nodes | No violation, but never caught up in the 37 s or more that were left |

The full-load tries show nothing either way about the target. The senders were up to 2 to 14 s late, and the
nodes were already missing 50 ms before the fault. The last try, on the final code, had a median sync of 11 ms
and moved 2.06 GB to the restarted node. It needs a quiet machine, or a disk for each node.

## On a quiet machine: the target is missed

`bench/node.py catch-up:66` at 785e4c1, on a quiet 32-core EPYC (AVX2), with four nodes on one disk. No run had a violation.

| Run | Caught up | Blocks of 660 | Worst node's p50 and p99 | Sync p99 | Turned away, all nodes | Senders late by |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | not within 47 s | 609 | never | 24 ms | 797,796 | 204 ms |
| 2 | 27.2 s | 660 | 5.5 s, 12.1 s | 4.4 ms | 50,189 | 267 ms |
| 3 | 37.7 s | 660 | 10.2 s, 16.3 s | 8.8 ms | 124,258 | 385 ms |

The busiest node took 2.8 to 3.7 cores, and nothing was lost at a socket. The slower the sync, the slower the catching up, which
points at the shared disk: it takes 400 MB/s of live writes, the repair's writes and the peers' reads. No profile was taken.

Three more runs ended 10 s after the restart (`--seconds 44 --settle 2 --csv`), to time the peers apart. Each peer's p99 over the run was
10.2 to 13.6 ms. By the second it was mostly 6 to 9 ms before the restart, 30 to 104 ms in its second, and 11 to 22 ms after. So in those ten
seconds the peers are not what is seconds late. The restarted node took in 3.6 GB of repair in 12 s, which is the peers' three
`serve-rate` limits, and had still delivered none of its 101 missing blocks. Five threads with the testnet's name were each at 100% of a core, so the testnet may be a limit too.

Next: a disk for each node, a profile of the restarted node and of its consumer, and a look at how much of that repair was needed.

## With larger commits

The 2 MiB cap on a commit looked like a cause, since the restarted node must log over 200 MB/s while syncs take 4 to 24 ms. It was not the
main one. At 6a08172, with 8 MiB, three runs on a quiet 32-core machine with one disk caught up after 42 s, 43 s and never.

## What it was

| Cause | How it showed | Change |
| --- | --- | --- |
| The consumer's reads | The node was ready after 12 s, the time that three `serve-rate` limits allow. Its consumer then read a log in which live and repaired sets alternate, at 2.8 bytes from the disk for each delivered. | [Each reader lists what it wants](read-ahead.md) |
| The testnet's `fork` | The peers' 30 to 104 ms fell in the second of the restart, on all three at once. Copying the testnet's page tables stopped its consumers, not the nodes. | It starts nodes without one, dc388a1 |
| The measure | The clock stopped when the outage's blocks were in, with the consumer seconds behind on later ones. That flattered the node. | It runs until the consumer is live, 43b8f58 |

On the quiet AVX-512 machine, with one disk that takes 4 GB/s, 21.3 s by the old measure became 14.8 to 15.0 s by the new one. The peers' p99 was about 4 ms.

The audit then found that the oldest blocks slid out of the window during those 12 s, so the node was ready without them. Fetching oldest first
can't prevent that, as a block at the very edge has no time at all. So the window's tail stands still while the node catches up, for at most one more window (d88afe3).

## The slower machine's disk

The AVX2 machine still missed in most runs, with the peers at up to 1.8 s. Suspects were its CPU, the shorter nap and the testnet. So the same build (907a922) ran
alternately with its logs on a tmpfs and on the disk, with `vmstat` beside it.

| Logs on | Caught up after | Peers' p99 | Idle CPU while catching up | Written meanwhile |
| --- | --- | --- | --- | --- |
| tmpfs | 16.3, 16.5 and 32.7 s | 3.9, 4.9 and 14 ms | 33–49% | |
| the one disk | 17.9, 39.0 and 40.4 s | 0.9, 1.0 and 2.2 s | 27–46% | 710–940 MB/s in the quick run, and 390–460 MB/s in the slow ones after the first seconds |

Four nodes need 420 MB/s for live blocks alone, so a disk that sinks to 450 MB/s leaves nothing for 3 GB more. The peers were late because they
shared the restarted node's disk, not because they served it: they read as little as 31 MB/s then. In the 32.7 s run the host kept the machine's cores waiting for 50 s in all,
against 1 and 12 s, and the ledger's thread was at 96% of a core.

Nothing was changed for it. A node that is to catch up in 30 s needs a disk of its own with room for about 400 MB/s, and the sizing table says so.
