# A commit's round trips to the disk

## The problem

At full load a young log's commit took about 500 µs, where the floor's takes 230, and a set waits for 1.7 of them. At round load the p99 swung between 4.5 and 10 ms.
Earlier work had timed the system calls ([one sync](one-sync.md), [waiting for a core](waiting-for-a-core.md)). This time we traced what the disk and the scheduler did:

```sh
perf record -k monotonic -C CORES -e block:block_rq_issue -e block:block_rq_complete -e sched:sched_waking -e sched:sched_switch
```

The machine was a busy 32-core VM with a virtio disk of one queue, and ext4 without a journal.

| One commit to a new file, in turn | The disk's time, µs: p50 / p99 |
| --- | --- |
| The commit and its witness, together | 67 / 254 |
| A kernel thread marks their blocks as written | 0, and up to 4,000 of waiting |
| The file's block of extents | 38 / 92 |
| The inode | 38 / 92 |
| The flush | 33 / 78 |

Each line also costs a wake-up of 25 to 45 µs. So the disk was never slow, and two of the five steps were our own doing:

1. **The ring of witnesses had holes.** A witness fills the first block of its slot, so twelve slots split the file into 25 extents. An inode holds four, so the rest got a block of their own, which each sync wrote.
2. **An AIO write to new blocks ends in a kernel thread,** on the core that takes the disk's interrupts. If any program runs there, that thread waits until the next tick, 4 ms later. In 2 s, about 40 commits waited so. A write that the caller waits for does that work itself.

## Options

These ran on a quiet 32-core VM with AVX2, in three rounds of 3 s. The host held back CPU time in the first round, which is in brackets. The floor's p99 was (1.74), 0.79 and 0.65 ms.
The variants are in the commit "Trial: commits written by their own thread, zeros ahead, two ways to overlap, and sets that wait for a commit".

| Full load, a young log | Commit p50, µs | Delivery p50, ms | p99, ms | Cores | Bytes written |
| --- | --- | --- | --- | --- | --- |
| Before | (638), 521, 493 | (1.72), 1.27, 1.18 | (4.8), 2.2, 2.1 | 1.45–1.61 | 1.09–1.13 |
| Only the witness by AIO | (594), 531, 486 | (1.55), 1.34, 1.19 | (3.9), 2.9, 2.0 | 1.51–1.61 | 1.10–1.13 |
| That, and zeros under the ring | (589), 418, 380 | (1.87), 1.13, 1.04 | (6.3), 2.4, 1.85 | 1.51–1.67 | 1.12–1.18 |
| That, with two ledger threads that take turns | (656), 475, 415 | (1.66), 1.10, 0.93 | (6.8), 2.7, 2.1 | 1.69–1.87 | 1.16–1.21 |
| The same, with the second only after 0.3 ms | (1,432), 455, 388 | (3.46), 1.13, 1.00 | (15), 2.8, 2.0 | 1.75–1.89 | 1.12–1.19 |
| Two commits in flight on the pool | (919), 572, 504 | (2.40), 1.28, 1.13 | (9.7), 2.7, 5.5 | 1.79–1.88 | 1.13–1.20 |
| Zeros in the whole file | (350), 271, 274 | (1.12), 0.87, 0.89 | (3.2), 2.0, 4.2 | 1.46–1.64 | 2.34–2.37 |

| p99 in ms, and cores | Round load | Peak load | Quiet round |
| --- | --- | --- | --- |
| Before | (10.1), 4.5, 7.3 on 2.5–3.4 | | |
| Only the witness by AIO, and zeros under the ring | (6.3), 3.6, 3.1 on 2.5–3.4 | (3.0), 2.7, 2.8 on 1.8–2.0 | (3.1), 2.7, 3.0 on 1.5–1.8 |
| That, with two ledger threads | (5.0), 5.6, 4.9 on 2.9–3.5 | (3.9), 3.0, 2.7 on 2.1–2.3 | |
| That, and sets that release nothing wait 1 ms for a commit | (6.8), 7.7, 6.3 on 2.7–3.2 | | (3.0), 2.9, 3.1 on 1.6–1.9 |

- **Overlapping on a fast disk lost for the fourth time,** now without any hand-over between threads. It takes 0.1 ms off the median, and costs 0.2 cores and the tail. Linux runs one flush at a time, and both commits write one inode, so each takes longer.
- **Letting sets wait saved no commits.** With 16 seats nearly every commit has a range, and at the quiet load blocks come one by one.
- **Zeros everywhere** give a wrapped log's commit of 270 µs, at twice the wear, and they are in the way of the slowest commits.
- **Zeros under the ring** take 110 µs off each commit for 2.3% more bytes, and only until the log wraps. We kept them. The ring follows the segment's first commit, so they cover twice its size. After a larger first commit, that segment is as slow as before.

## A mistake: only the witness by AIO

The commit "Write each commit from the ledger's own thread, and give a new file's witnesses written blocks" began the witness by AIO, and then wrote the commit itself. That is as fast as both by AIO, and needs no kernel thread.

But a kill between those two calls leaves a witness without its commit. A start then calls that commit's sets torn, which a kill alone must never cause. `power_cuts.py` failed with it: after a kill, it damaged the last commit that had a head,
and the start refused. We take it that a later witness had vouched for that commit; the folder was not kept. One `io_submit` for both has no such moment, and neither do writes in turn with the commit first.

## Both by AIO, or in turn

That left two safe ways for a new file, and each loses somewhere.

These are single runs of full load on the busy VM, whose interrupts' core was shared.

| A young log's commit, µs | p50 | p99 |
| --- | --- | --- |
| Before | 352, 356, 385 | 3,955, 3,131, 3,419 |
| Zeros, and only the witness by AIO | 261, 273, 237 | 588, 498, 547 |
| Zeros, and in turn | 334, and 316 and 312 with late sets | 685, and 558 and 727 |

These are two rounds on the quiet VM, with a newer packet path. The host spoiled a third.

| Delivery in ms | Full load: commit p50, µs | p50 | p99 | Round load: p99 | Peak load: p99 |
| --- | --- | --- | --- | --- | --- |
| Before | 495, 478 | 1.20, 1.18 | 2.1, 2.4 | 5.5, 2.6 | |
| Zeros, and both by AIO | 378, 378 | 1.01, 1.00 | 2.0, 1.8 | 2.4, 2.4 | 3.8, 3.3 |
| Zeros, and in turn | 521, 451 | 1.27, 1.13 | 2.5, 1.9 | 2.4, 3.3 | 3.3, 3.2 |

So in turn gives back all that the zeros gained, and is needed only beside a busy core. The node uses **AIO, and writes in turn for 10 s once four writes in a second have stalled.**
That holds only for a new file on a quick disk, which the zeros' own time tells. This rule itself was not timed on the quiet VM.

## What stands in the way

The aim is twice the floor, or 1.3 to 1.6 ms on the quiet VM. The best young log there had 1.8.

| Its mean and its slowest 1%, µs | read | recovered | waiting for the ledger | commit | to the API | held |
| --- | --- | --- | --- | --- | --- | --- |
| The floor | 18 / 20 | 30 / 30 | 43 / 295 | 230 / 375 | 0 / 2 | 68 / 82 |
| Full load | 148 / 437 | 117 / 361 | 285 / 747 | 403 / 656 | 22 / 94 | 102 / 200 |

- **A young log writes its inode in each sync.** Only zeros avoid that. This disk has no `FALLOC_FL_WRITE_ZEROES`.
- **A set comes every 308 µs, and a step takes longer,** so a slow set waits for two commits. Overlapping them loses on a disk with one queue and no FUA. No other disk was at hand.
- **The ledger waits for a core behind the node's own workers.** In 3 s of round load on the busy VM it did so for 360 ms, 207 of them behind the reader. We tried longer slices for the workers, and two cores that the reader keeps off, in turns within one run. On the quiet VM, two cores for the ledger alone took the p99 from 2.0, 2.5 and 2.2 ms to 1.8, 2.0 and 2.0 at full load, and from 2.3, 3.4 and 2.8 to 2.3, 2.5 and 2.7 at round load. Longer slices gained as much at full load, and nothing at round load.
  We built neither. Workers need every core in a flood, and a ledger with fixed cores can be [shut out](a-taken-core.md). This is the next thing to try.
- **At the quiet round load** the ledger takes 0.2 cores for 570 commits a second. The kernel has 43% of that, writing to the consumer 15%, the sequencer 10% and taking the owner's reports 10%. No part stands out, and we guess that most of it is cold caches.
