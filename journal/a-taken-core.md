# A helper leaves its cores for the length of a step

## The problem

[Pinned helpers](packet-path.md) get the node a share of every busy core. But beside one program at nice -20 on one of four cores, a node at full load lost blocks, with packets dropped at the socket, where three cores alone lose none.
Our reading, not traced: the helper on that core loses it in the middle of a step, and keeps its batch or the owner's lock while the other cores idle.

## Options

Full load on four cores of a shared VM, on Linux 7.3. Each figure is one run's p99 in ms, or its blocks where some were lost. Variants took turns.

| Helpers are pinned | One core taken, of 20 blocks | Four spinning programs, of 15 | Eight |
| --- | --- | --- | --- |
| always (0.4.0) | **18, 18 blocks** | 12, 14, 16, 21, 22, 23, 24, 27, 33, 173 | 55, 75, 87, 117, 221, **8 blocks** |
| never | 3.2, 4.1 | 160, 182 | |
| only while asleep (ee15e63) | 4.0, 6.3, 21 | 12, 17, 17, 18, 19, 47, **9 and 10 blocks** | 194, 226, **6 and 6 blocks** |
| **except during a step** (768f788) | 4.2, 4.4, 5.7 | 22, 24, 34 | 44, 58 |

The last row's build also has the one pool of memory, which may be part of its gain beside eight.

## A wrong guess

Pinning seemed needed only to spread the wake-ups, and two runs agreed, so the third variant was landed. More runs showed the losses. A helper that is behind never sleeps, so it was never pinned again just when that mattered.
Going back after each step keeps the spread. A helper may then wait long for its taken core, but it holds nothing meanwhile. The cost is three system calls a step, which did not show through the noise in cores: 1.45 with no other program, against 1.36 and 1.56 for the first and third rows.

A helper whose cores an operator has changed is left where it is.
