# One rule for which signatures are checked

This replaces [unverified-queue.md](unverified-queue.md). Figures are from `bench/node.py 'groups:3 --siblings G'` on an idle Zen 3 VM: full load and 500,000 forgeries a second in groups
of G, with the node on four cores. Each is one run.

## The problem

Version 0.3.0 had five rules for when to check and when to shed, and lost blocks where they met. Groups of 16 left 0 to 4 blocks of 7. It also told a pause from a flood by the share of
packets that were unverified. With small honest blocks nearly all are, so after a pause it shed honest packets although the sockets had lost none.

## A pause and a flood differ in their rate of arrival

The share of forgeries and the packets' age are alike in both cases. What differs is how many came in each second, and the kernel's receive times show that. So time earns checks, a
quarter more than full load needs, and it is counted at the socket.

| Detail | Why |
| --- | --- |
| 2,048 checks can be saved for lone packets | With 256, six pauses of 200 ms turned away 2,548 packets: several workers each earned a batch's worth at once, and the cap cut it off |
| Time earns nothing when the sockets are nearly full **and** the wait is growing | Fullness alone would shed after a long pause, while the backlog is already shrinking |
| Time earns nothing while the queue overflows | 62,500 checks a second take about three quarters of a Zen 3 core, and can't keep up with a flood anyway |

## Two queues were built

The first (d6c1502) hashed every unverified packet, grouped them by root, and kept the groups in a tree by their number of positions. Earned checks went to the top of the tree.
The second (ee7cd19) hashes nothing that waits, and keeps no order. It counts positions by signature in two tables that take turns, and lets n positions use the savings down to 1/(n + 1).
A flood of groups of G then holds the savings at 1/(G + 1), where anything larger finds a check at once. That ranks as well as the tree did, in constant time.

| G | First: blocks of 7 | p99, ms | Second: blocks | p99, ms |
| --- | --- | --- | --- | --- |
| 1 | 3 | | 7 | 24 |
| 2 | 1 | | 7 | 22 |
| 4 | 0 | | 7 | 21 |
| 8 | 4 | | 7 | 20 |
| 16 | 7 | 72 | 7 | 13 |
| 64 | 7 | 7.6 | 7 | 9.7 |

The first lost its packets at the socket while using only 3.3 to 3.6 cores, so it probably waited for the lock under which the tree was kept. The change also stopped time from earning
in a flood. The two were not timed apart.

The worst case is still to hash everything. A forger can copy an honest signature onto other bytes, so one failed check must not settle a signature. Its later packets are hashed, and the
same rule is asked about each root. With groups of 16, hashing is 17% of the profile, checks are 11%, and receiving is most of the rest.

| Reasoned about, and not built | Why not |
| --- | --- |
| A table with one place for each signature, as 0.3.0 had | At 60,000 groups a second, a forgery would take the place of about one slow honest set in 40 |
| 32 packets for a check | A slow set would have to show 32 positions before it is safe, and lose most of them |
| Sending forgeries to other sockets by their slot | It needs a right tip, and a forger can name that |

## The margin on four cores is thin

A later series, on a Zen 3 host that was about a tenth slower, lost 4 blocks of 7 to single forgeries. Four more runs had a p99 of 57 to 86 ms, and the last three of 14 to 25. The number of workers, the timing
and the way of waiting for the lock had all changed since the table above, and were blamed first. On a busy Zen 4 machine with `KEELWAY_CPU=avx2`, five mixes of those lost blocks in 9 runs of 15, with no pattern. So the node was simply short of CPU.

While the queue overflows, groups under 16 now pay eight times as much for a check, which keeps the ranking and spares most checks that fail. In eight alternating pairs of runs on that machine, with G of 1, 2, 8 and 16, the old
price lost blocks once and the new one never. One run with groups of 16, which this can't help, had a p99 of 98 ms and lost packets at the socket. It was not measured on Zen 3.

## What is left

Groups of 16 are now the dearest. Next would be to share the hashing of their proofs, which is 5% of the profile, and to copy each waiting packet once and not twice.

A set with fewer positions than the forged groups gets only spare time. A forger who copies a slow set's signature can make it lose up to 30 positions, 15 before each of the two counts.
