# No packet is turned away while a core is idle

This replaces the savings of [saved-checks.md](saved-checks.md) and the samples of [sieve.md](sieve.md). [The architecture](../docs/internals/architecture.md#the-unverified-queue) describes the result.

## The problem

The unverified queue guessed whether the node had time for a check, from savings, a bucket of hashes, a bucket of overflows and a backlog's credit. A forger could feed each of them.
At 120,000 to 280,000 packets a second he cost a node most of its blocks while it used one core of four (bugs 12301, 12302, 11012 and 11037). A check with its hashing takes about 4.5 µs on AVX2, so checking all of full load's 300,000 packets takes 1.4 cores.

## The rule

**A full queue is checked, and the port holds the rest meanwhile.** Packets then wait unread, which calls every helper. So that wait can rise only if the cores are used up, and it is the one measure.

The wait alone can't tell a flood from a pause, whose backlog must be checked whole. These were reasoned about, and not built:

| Option | Why not |
| --- | --- |
| Pressure only when the sockets are about to overflow | Every flood past the CPU would then keep all packets waiting for 100 ms |
| The wait's growth from one read to the next | A backlog is not read in order, and cores that others keep busy look the same (bug 9940) |
| Copy the overflow into free memory | It costs a copy and page faults just when a flood begins, and fails at small limits |

So pressure begins when packets wait and came faster than full load's rate, or when the wait has stopped shrinking. The first takes 10,000 packets to see, and the second 200 ms. That was too slow for one busy core, so a wait that checks have built up to 12 ms counts too ([13702](bugs/13702-checks-outrun-a-small-node.md)).

Two things made the rest simple. Hashing after a failed check is now only advice: the packets stay parked, and nothing is copied. And one packet leaves for a group's trial, which ended the grants and their refunds.

## What each step gained, and what failed

`bench/node.py` with 2 s of peak load on eight AVX2 cores, flooded from the first packet. A + adds 500,000 bogus keys a second, which is past the peak flood, and is what makes the start's backlog show (the group `starts`).
Each cell is p99 in ms, of two runs on a quiet host. Every block came.

| Build | Peak flood | Early copies + | False trees + | False versions | False shapes + | Cores |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 6.5, 3.8 | 32, 23 | 38, 26 | 13, 13 | 6.9, 10 | 2.7 to 4.6 |
| 1. Pressure ends whenever a batch has not waited | 12, 9.2 | 8.7, 7.2 | 102, 29 | 38, 1,999 | 36, 7.9 | 6.6 to 7.2 |
| 2. Lone packets wait a few ms in a flood | 14, 24 | 13, 5.6 | 24, 10 | 1,999, 10 | 1,999, 9.0 | 6.7 to 7.4 |

The present rule, in three runs of each in turn. It also has the larger ring and the other changes of the same time. A * marks a run in which the host took CPU away.

| Build | Peak flood | All tactics | Early copies + | False trees + | False versions | False shapes + | Cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 12*, 5.9, 10 | 22*, 12, 13 | 50*, 46, 96 | 111*, 80, 80 | 20*, 27, 18 | 22*, 58, 29 | 3.0 to 5.8 |
| Now | 9.5*, 11, 16* | 12*, 5.5, 5.1* | 17*, 15, 14* | 2 blocks lost*, 20, 76* | 14*, 10, 8.7* | 11*, 13, 11* | 3.4 to 6.7 |

**So a p99 under 10 ms is not met,** and the plain peak flood gained nothing. False trees + is dearer than before: on four cores, with spare time off, it took 2.3 cores against 1.9, with 2.7 times as much in signatures. Why was not traced.
What stands in the way on eight cores was not measured by phase.

- **Step 1 held the wait at its threshold.** All seven workers checked until packets were 2 ms late, so p50 went from 1.8 to 3.6 ms, to check half of a flood. Now pressure lasts while the flood does, and only spare cores check.
- **The 1,999 was a new bug.** By reading, a worker that lost its core during a trial left the rest of that set in the queue, which let go of it. The set then lay aside behind forgeries until the flood ended. Such packets are now parked again (`a_set_outlasts_a_flood_while_the_worker_that_checks_it_has_no_core`).
- **Wrong guess:** that one check for 16 packets is cheap enough under pressure. On two cores, false trees + at half the rate left 2 blocks of 15, against 14 before (one run each, and the ring had grown meanwhile). One for 128 is enough once each rank keeps a reserve.
- Seeing a flood took 16,384 packets at first. The search showed the 8,000 checks before that as a backlog of over 10 ms.

On four cores with 0.45 of peak load and half of the flood, the slowest 1% of sets spent this long in each phase, in µs (`bench/stages.py`, one run each on a disturbed machine, before the last two changes):

| | Unread | Recovery | Ledger | Disk and API | Consumer | Cores |
| --- | --- | --- | --- | --- | --- | --- |
| False versions, before | 775 | 478 | 1,044 | 825 | 9,397 | 1.9 |
| The same, after | 4,205 | 305 | 3,160 | 1,298 | 755 | 2.4 |
| Early copies, before | 558 | 364 | 2,914 | 2,004 | 232 | 1.8 |
| The same, after | 425 | 224 | 1,594 | 1,250 | 1,632 | 2.3 |

## The search

`crates/ledger/tests/pipeline/forger_search.rs` feeds the real workers on a model of their time, and varies the attack that has done most harm. It draws groups, copies, false trees and second signatures, against small, bare and slow sets and a lone rival.
On the old queue 19 of its 24 attacks within full load's rate had packets turned away, 15 lost sets, and 11 hid the conflict. The new queue passes those. It has one thread, so it can't find a bug like the 1,999.

## What is left

- **Past the CPU, a set with fewer positions than the forged groups needs spare time.** Nothing but a check tells them apart. 1.4 million lone forgeries a second take 6.3 cores.
- A burst of over 10,000 forgeries that outruns the cores is pressure, even if the forger's mean rate is low ([13701](bugs/13701-pulses-cost-small-sets.md)).
- A forger who outruns the node and outnumbers a slot's lone packets still keeps them from being put aside. He can no longer do so for good with 256 packets (bug 12305).
- Forgeries take all cores but two. A machine that is shared with a validator should give the node cores of its own.
