# 10202: late full blocks are lost beside lone fragments, at the least memory

Status: open

This is the last row of [bug 540](540-dear-honest-sets-past-the-cpu.md), which was never traced, and was taken for fixed because it stopped showing.

**Trigger.** A lone node has the least `memory-limit`, and so had one worker. Half of each honest 32:32 set comes 100 ms late at full load, while liars send 100,000 lone fragments a second.

**How it shows.** Honest sets are dropped, and one to three blocks of four are lost. The node says `overload`. No packet is lost at the socket.

| Build, on six or eight cores of an Intel VM | Runs that lost blocks |
| --- | --- |
| 0.7.0 | 1 of 3 |
| f078e601 | 4 of 6 |
| 3d1cfac9 | 3 of 4 |

**Causes.** [The trace](../least-memory.md) found five. The worker fell behind, and the memory's shares held the honest slot to less than its sets need.

**Partly fixed.** On idle cores, 4 runs of 6 now keep every block, against none of 5. On busy ones, 14 of 17 do.

**What is left.** A slot that holds under half of the average may always open sets, and the honest slot's 11 MB raise that average. So seven liars can take 12 MB within 100 ms.
If a wave of their drops then shrinks the pool, the oldest sets left are honest ones: one run dropped them at 98 ms. A sync of over 50 ms also loses blocks, since the recovered sets then need as much again.

**Test.** `late_sets_at_least_memory.py k=2 rate=100000 sets=1200`. It also stays among bug 540's timed scripts.

## A second try

A trace of the honest drops showed 4.2 MB of the liars' drops waiting for the log, in a pool of 21 MB. Two rules were added: up to 4 MiB of such drops push out no young set, and a slot's size is judged against the median holder if that is below the average.

`late_sets_in_a_small_pool_outlast_seven_liars_and_the_reports_of_their_drops` plays the case in simulated time. These are its honest sets that were dropped:

| Pool, MiB | 16 | 17 | 18 | 19 | 20 | 22 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 383 | 465 | 650 | 341 | 664 | 393 |
| Waiting drops push out no young set | 442 | 474 | 430 | 332 | 0 | 0 |
| That, and the median | 106 | 0 | 0 | 0 | 0 | 0 |

With AVX2, the script kept every block in 2 runs of 5 before, and in 8 of 11 after. The three losses came while the machine was very busy, and were not traced. The pool can be as small as 16.5 MiB there, so the bug stays open.

Two more rules did not help in a pool of 15 MiB, where 236 sets are dropped: they left 92 and 129. They are the commits "Count the memory as crowded by young sets, whatever old ones are left" and "Judge a flood of lone fragments by the memory that larger sets leave".
Each liar may always hold a few hundred sets, and seven of those are the 4 MB that the honest slot leaves. Dropping a liar's young set in place of the oldest would end that, but the node promises to drop the oldest.
