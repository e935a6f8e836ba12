# 10202: late full blocks are lost beside lone fragments, at the least memory

Status: open

This is the last row of [bug 540](540-dear-honest-sets-past-the-cpu.md), which was never traced, and was taken for fixed because it stopped showing.

**Trigger.** A lone node has the least `memory-limit`, and so one worker. Half of each honest 32:32 set comes 100 ms late at full load, while liars send 100,000 lone fragments a second.

**How it shows.** Honest sets are dropped, and one to three blocks of four are lost. The node says `overload`. No packet is lost at the socket.

| Build, on six or eight cores of an Intel VM | Runs that lost blocks |
| --- | --- |
| 0.7.0 | 1 of 3 |
| f078e601 | 4 of 6 |
| 3d1cfac9 | 3 of 4 |

**Cause.** Not traced. The failing run turned away 156,000 packets, so the worker was short of time. These runs are too few to say whether the newer builds are worse.

**Test.** `late_sets_at_least_memory.py k=2 rate=100000 sets=1200`. It also stays among bug 540's timed scripts.
