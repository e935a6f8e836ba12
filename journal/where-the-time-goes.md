# Where a node's time goes

The main job on one node: from the packet that makes a set recoverable until a consumer in another process holds its durable range. [The network's table](where-the-time-goes-2500.md) has the way from the leader to 2,500 such nodes.

**Method.** `bench/stages.py`, with the feature `stamps`, on an idle AMD EPYC virtual machine with AVX2. The node has eight cores and its default settings. There were three runs of 5 or 6 s, in turn with 0.7.0. Each cell is from the run with the middle p99, in µs, as *mean of all sets / mean of the slowest 1%*. Every run gave every block.

**The limit** is measured, not reasoned: `bench/floor` does only what no node can leave out, for one set at a time. It reads the packets, works for the 30 µs that hashing and rebuilding take at best, writes and syncs the set on blocks that were written before, and hands it to a second process. It checks nothing and keeps no accounts. It always runs at full load's pace, so it flatters the heavier loads a little.

## Before the work on cost (f078e601)

| Phase | The set is | Limit | 0.7.0, full load | Full load | Peak load | Round load |
| --- | --- | --- | --- | --- | --- | --- |
| until a worker has read it | waiting for the reader's nap or batch | 16 / 27 | 121 / 247 | 144 / 327 | 170 / 405 | 303 / 521 |
| until it is recovered | computing, or waiting for the rest of its batch | 31 / 32 | 86 / 161 | 114 / 298 | 220 / 455 | 416 / 744 |
| until its commit begins | waiting for the previous commit | 38 / 123 | 370 / 1,406 | 368 / 825 | 439 / 1,544 | 562 / 1,561 |
| until it is durable | on disk | 222 / 354 | 523 / 927 | 535 / 762 | 602 / 1,173 | 609 / 1,065 |
| until the API has it | waiting for a thread | 0 / 1 | 25 / 173 | 25 / 123 | 137 / 576 | 152 / 539 |
| until the consumer holds it | being sent | 50 / 67 | 110 / 173 | 109 / 161 | 130 / 219 | 131 / 205 |
| **In all** | | 358 / 604 | 1,235 / 3,087 | 1,295 / 2,496 | 1,699 / 4,372 | 2,173 / 4,636 |
| p50 | | 347 | 1,204 | 1,270 | 1,641 | 2,079 |
| p99, in the three runs | | 515 to 642 | 2,026 to 2,227 | 2,039 to 2,170 | 2,853 to 3,242 | 3,945 to 5,665 |
| p99.9, in the three runs | | 814 to 2,666 | 2,646 to 4,971 | 3,508 to 5,478 | 5,159 to 7,409 | 5,262 to 7,559 |
| Cores: workers + ledger + API and pool | | 0.8 | 1.37 + 0.43 + 0.05 | 0.98 + 0.43 + 0.06 | 1.30 + 0.38 + 0.22 | 2.36 + 0.42 + 0.18 |

| Share of a mean set's time | Full load | Peak load | Round load |
| --- | --- | --- | --- |
| On disk | 41% | 35% | 28% |
| Waiting for the disk to finish the previous commit | 28% | 26% | 26% |
| Waiting for a worker or the API's thread | 13% | 18% | 21% |
| Computing, its batch included | 9% | 13% | 19% |
| Being sent | 8% | 8% | 6% |

**What it says.** The p99 is four times the limit at full load, and six to eight times at round load. The node uses under three of its eight cores, so a set mostly waits.
The disk is never idle: 1,550 commits a second take 535 µs each. A commit takes 2.4 times the limit's sync, and since only one runs at a time, a set pays for about 1.7 of them. So the commit comes first, and then the size of the workers' batches, which at round load cost 15 times the limit.

**Why the last were last.** A set of the slowest 1% came just after a slow sync had begun. Its wait for the previous commit grows by 0.5 to 1.1 ms, which is more than any other phase. The limit's own p99.9 varies threefold from run to run for the same reason, so part of that tail is the virtual disk's.

## After the work on cost (e415462a)

The same method, in turn with f078e601, whose p99s were then 2,017 to 2,202, 2,693 to 3,316 and 4,038 to 6,895. The changes are in [the commit](commit-round-trips.md), [the cost of a set](cost-of-a-set.md), [slow sets](gathering-slow-sets.md) and [the way to a consumer](log-to-consumer.md).

| Phase | Limit | Full load | Peak load | Round load |
| --- | --- | --- | --- | --- |
| until a worker has read it | 22 / 33 | 141 / 296 | 148 / 340 | 152 / 301 |
| until it is recovered | 31 / 36 | 99 / 203 | 174 / 382 | 184 / 405 |
| until its commit begins | 50 / 206 | 288 / 1,060 | 349 / 1,908 | 448 / 1,884 |
| until it is durable | 242 / 373 | 408 / 783 | 450 / 1,121 | 522 / 1,194 |
| until the API has it | 0 / 2 | 21 / 144 | 91 / 703 | 110 / 333 |
| until the consumer holds it | 64 / 137 | 103 / 157 | 117 / 140 | 131 / 196 |
| **In all** | 409 / 789 | 1,061 / 2,644 | 1,331 / 4,594 | 1,547 / 4,313 |
| p50 | 391 | 1,029 | 1,264 | 1,483 |
| p99, in the three runs | 503 to 690 | 1,876 to 1,909 | 2,362 to 3,081 | 2,809 to 3,102 |
| p99.9, in the three runs | 646 to 1,214 | 2,997 to 5,391 | 5,235 to 7,638 | 5,307 to 6,531 |
| Cores: workers + ledger + API and pool | 0.8 | 0.88 + 0.45 + 0.02 | 1.20 + 0.41 + 0.13 | 1.25 + 0.43 + 0.12 |

The workers' batches are no longer a large part, and round load has gained most. The p99 is now three times the limit at full load, and five times at the others. The p99.9 has not moved.

**What stands in the way.** The commit and the wait for the one before are still 60 to 66% of a mean set's time, and about 70% of the slowest's.
These logs are young, so each sync also writes the file's inode, which the limit's does not. Two commits at a time lost again on this disk, which has one queue and flushes one at a time.
Another 120 µs is the reader's nap, which we pay on purpose, since a wake-up costs as much as a set.
