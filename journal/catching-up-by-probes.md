# Catching up: a pace by probes, and what bounds its speed

## The link

[The pace by the best rate](catching-up-by-measured-room.md) fetched freely until its rate stopped growing. So it filled the link for 2 to 5 s, which is most of a usual catching up. The newest 3.2 s of slots came as fragments, with no pace at all.

A rate shows a full link only after seconds, so the node needs a delay. Answers can't give one, since on a lossy link they also wait at the sender. Empty polls on the repair connection can, and 0.6.0 answers them too.
The hard part is to tell a queue from a busy machine and from lost packets. These were tried in turn in `crates/repair/tests/pressure.rs`, whose noisy link carries 200 MB/s and delays each answer by 20 to 80 ms.

| Try | Result |
| --- | --- |
| Raise the tolerance whenever slowing down does not help | Noisy link: 46 to 199 MB/s, with queues of 450 ms. With smaller raises, 0.2 to 121 MB/s |
| A tolerance from the probes' mean jitter, one probe at a time | Noisy link: 190 MB/s. But a queue makes probes rarer and so more uneven, and one grew to 2 s |
| A probe every 20 ms, and the median jitter times 2; 4; 6 | Noisy link: 4 to 32; 139 to 192; 190 MB/s. Five was kept |
| Take the highest arriving rate during a queue | Answers come in lumps, so that was twice the link, and the queue reached 760 ms. The mean was kept |
| Each partner streams a slot of its own, as before | With one slow partner, 92 of 125 MB/s, and 111 without the rule. It dated from logs that read ahead blindly, and is gone |
| Count a probe that is still open as late | One lost packet then stops the node. On a real link of 200 ms and 2% loss: 8 MB/s against 11, on a crowded machine |
| Take the quicker of the last two probes | Lossy model: 56 to 97 of 125 MB/s, and a first queue of 175 ms |
| Only a probe that follows smoothly from the last can raise the delay; the pace may lead the arriving rate by a bounded factor | Lossy model: 100 to 109 MB/s, and a first queue of 47 ms. Kept |

One of three seeds of the lossy model still had a queue of 555 ms, which was not traced. The noisy model's p90 is 50 to 85 ms, where the best rate had 9.

`bench/far.py`, with four peers and 505 MB, one run of each. A cell has MB/s, and the queue's median, p90 and longest in ms.

| Link | 0.6.0 | By probes |
| --- | --- | --- |
| 500 Mbit/s, 2 ms | 45; 16, 32, 68 | 50; 3, 10, 27 |
| 500 Mbit/s, 80 ms | 34; 128, 198, 452 | 30; 4, 16, 88 |
| 200 ms, 2% loss, not shaped | 34; 21, 157, 362 | 41; 2, 12, 101 |

At 200 Mbit/s and 80 ms, the pace by the best rate had 16; 132, 232, 254, and probes 18; 4, 28, 128. A fast far link was not run. There the start takes about seven doublings of 160 ms.
On loopback, with all nodes on four crowded cores, probes had 186 to 279 MB/s and the best rate 281 to 386. Only the second build had link-time optimization, so the pace's own cost is not known.
A first rig shaped the peers' own device and showed no queue for any build, because TCP keeps a local queue short. The link must be shaped on a router.

## Why it was taken back

The pace is the commit "Pace catching up by probes from its start, and close bug 89". One build then ran with and without it, in turn, on an idle 32-core AVX2 VM: `peak.py do=kill:15`, four members on four cores each, full load, logs in memory.

| After 15 s down | Ready after, s | Current after, s | The peers' p99, ms |
| --- | --- | --- | --- |
| By probes | **not within 13**, 5.2, 5.9 | not within 13, 6.7, 7.4 | 25–330, 19–20, 13–15 |
| No pace | 3.7, 4.7, 4.1 | 5.2, 6.6, 5.5 | 15–18, 28–32, 14–16 |

So it slowed every run on a link with no limit, and stalled one. We guess that a node whose CPU is full takes its own late probes for a queue; that was not traced. The senders were up to 0.9 s late.
A node that stays unready is worse than a full link, so the pace by the best rate is back, and its first seconds are [bug 860](bugs/860-catching-up-fills-the-link-at-first.md). That pace was not in these runs.

## The CPU

Thirty seconds of full load are 97,000 sets. A profile of the fetcher, with AVX-512 on a crowded machine, gave about these µs for each:

| Work | Measured | Of which unavoidable |
| --- | --- | --- |
| Checking: 64 leaves and their tree, the erasure code, the signature | 43 | 13 |
| TLS, TCP and repair's steps | 23 | 5 |
| The log: a copy, a checksum and the write | 12 | 5 |

The rest is waking threads for each 256 kB, copies, and fresh pages for a log in memory. Serving costs about 45 µs a set, of which the cipher is 3.
So the roofline is about 2 core-seconds, and the node takes 8. With AVX2 and four cores, the live load with its forgeries left about 1.5 cores. The fetcher ran at 3.5 to 3.8, and took 370 to 460 MB/s.
A subscriber then needs 3 s more to read the blocks. The target of 5 s therefore needs the fetching done in 2 s, at the roofline.

These were tried after 10 s down, by switches in one build. The host held back 27 to 66 s of CPU in each run, so only a large gain would have shown, and none did.

| Variant | Ready after | CPU held back |
| --- | --- | --- |
| Probes, and the ledger's limits rise with fetched sets | 5.1 s | 66 s |
| The same without a pace | 3.8 s | 53 s |
| Probes alone, which was kept | 3.4 s | 27 s |
| The first, with twice the credit in the queue of reports | 3.6 s | 38 s |
| No pace, that credit, and 512 indices a request | 3.3 s | 33 s |

The higher limits are in "Try raising the ledger's limits with fetched sets". They may matter on a machine that can pass 600 MB/s.

## The faults

One run of each, on that AVX2 machine, with four cores a member and logs in memory. The senders were 1 to 16 s late, so no row is a fair test, and none meets its target.

| Fault | 0.6.0 | The trial's build |
| --- | --- | --- |
| Down for 30 s | ready after 13.5 s, and not within 24 s; neither was current within 24 s (262 and 442 s held back) | with that credit and those requests: ready after 7.4 s, current after 10.2 s, peers' p99 16 ms (14 s) |
| The same, with a spare | not run | ready after 7.3 s. No consumer was on time within 19 s, nor before the restart (53 s) |
| Wiped | not reached | not ready within 20 s, at 75 to 323 MB/s (51 s). Earlier builds took 10 to 14 s. Whether the pace had a part is not known |
| Peak load, three members, down for 30 s | not run | not caught up within about 20 s |

The test of a restart near the CPU's limit showed nothing, since its control was overloaded already.
A cluster at 90% of its CPU needs 36 s to make up for a loss of 4 s, so the [12 s](catching-up-by-measured-room.md#overload) could not be met. Why its new blocks are late meanwhile is still open.
