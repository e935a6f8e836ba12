# Small incomplete sets, and a backlog that drains

The work on bugs [244](bugs/244-shuffled-blocks-lost.md) and [271](bugs/271-small-late-sets-at-the-least-memory.md). *Busy* is six cores of a Xeon VM whose other cores were all compiling, and its figures are single runs.
*Quiet* is a 32-core EPYC VM that ran only these scripts, four at a time on eight cores each.

## What we had got wrong

We had blamed the owner's lock for bug 244, and a set's size for bug 271. A trace of the pool, every 40 ms, showed that each was only a part.

- **The lock** was held for 1.8 s of 4.8, which delays blocks and loses none. The losses began when a new slot was put aside. In random order its first packets open a set each, so it gave way to the slot before it.
  Late workers took 38 packets from aside every 2 ms, though most belonged to sets that were open by then. The next slot's sets waited behind those, so its packets were put aside too. The node then opened about 3,000 sets a second of 6,500, until 400 MB were full.
- **At the least memory** a node has one worker, which these floods fill. So the honest slot also lost by the rules for time. And a dropped set frees no page until its drop is logged, so the pool, which is measured from the resident size, shrank with each drop.

## Options

| Option | Result |
| --- | --- |
| A store of waiting packets by set | Not built. It can't discard spare packets unchecked, a forger can flush it, and evicting by set would free no pages |
| Several owners, or a lock for each set | Not built. A batch in random order touches every shard, so a holder that loses its core still stops all. Peak load will need one of them |
| **Make a set cost little more than its packets, and mend the rules that misjudge** | Kept |

## Each change

| Change | What it gave, on the busy machine |
| --- | --- |
| The sequencer's witnesses share the set's fragments. A fragment keeps its leaf and not its path, so all proofs are checked outside the lock | Sets of 1, 3 and 31 fragments are charged 2.2, 4.8 and 41 kB, from 6.5, 9.7 and 53. The lock's time, without holds of over 0.6 ms, fell from 1.23 to 1.08 s. The four rows of bug 271 lost 1, 0, 0 and 1 blocks, from 4, 1, 4 and 0 |
| Timers by batch, small places among the reports, a cache line for the lock. The rule for unpaid sets applies only in a flood of new sets | 0.98 to 1.04 s of lock. We had hoped for half. What is left is cache misses on the sets |
| A turn at the packets aside goes on while their sets are open. Waiters don't spin again for the same holder | Beside 12 busy programs, 12 blocks in 168 MiB, from 8 and 5 in 459. Version 0.6.0 got 6 |
| The sets' own structs lie in pages, and are freed outside the lock | After a flood of lone fragments the worker's heap was 6 MB, from 14. The ledger's stayed near 18 |
| The slots with the fewest packets, up to an eighth of all, need not wait for time | Row 1 lost 0 and 0 blocks, from 2, 2 and 3 |
| Drops wait for the log, and slots that outrun it open no more | Row 2, and lone fragments in turns of 160 ms, lost no block. With a fixed grace instead, each lost 2 |

| Tried, and not kept | Why not |
| --- | --- |
| Idle cells count as room: "Try counting idle cells as room, and letting drops wait for the log" | The sets' heap grew meanwhile, and the process reached 110 MiB of its 108 |
| Dear slots give way only if they open a third of all sets: in "Keep incomplete sets in pages, and free them outside the lock" | Row 1 still lost 2 or 3 blocks |
| The pool shrinks only as fast as the log takes drops, with no other brake | Liars refilled it as fast, so the process stayed 8 MB into its margin |
| "Try a fixed grace for drops, with the shares as the only brake" | Six floods of seven cost blocks |

## Against 0.6.0

Quiet machine, three runs of each in turn. The new build also has the release's other changes up to then. Its second run had the most disturbance from the host.

| Case | Measure | 0.6.0 | Now |
| --- | --- | --- | --- |
| Random order, `spin=4` | blocks of 12 | 2, 12, 12 | 12, 12, 12 |
| `spin=8` | | 1, 5, 6 | 12, 12, 12 |
| `spin=4 k=8` | | 1, 12, 7 | 9, 12, 10 |
| Late 4:4 beside 8:8 | blocks lost of 4 | 4, 4, 4 | 0, 0, 0 |
| 4:4 beside 4:4 | | 3, 3, 3 | 0, 0, 0 |
| 3:3 beside 18:18 | | 3, 3, 4 | 0, 0, 0 |
| 32:32 beside 100,000 lone fragments a second | | 0, 0, 0 | 0, 0, 0 |
| The same with 1,200 sets in a block | | 0, 0, 0 | 0, **1**, 0 |
| 2:2 beside 8:8 | | 4, 4, 3 | 0, 1, 0 |
| 3,000 sets of 4:4 beside 8:8 | | 4, 4, 4 | 0, 2, 0 |
| 2:2 beside 100,000; 235,000 lone fragments a second | | 3, 4, 2; 3, 1, 2 | 4, 4, 1; 2, 1, 2 |
| `lone:6`, with the machine to itself | p99 in ms; cores | 2.6, 2.0, 2.8; 1.73, 1.63, 1.75 | 2.5, 3.0, 2.2; 1.74, 1.89, 1.70 |
| `small-sets:4` | p99 in ms | 15, 14, 25 | **18, 30, 17** |
| `data-only:4` | | 3.1, 2.6, 4.9 | 3.5, 4.0, 4.7 |
| `groups:4`, whose sender fell 2 s behind | | 15, 9.5, 16 | 7.4, 7.0, 9.5 |
| `churn:11`, whose sender fell up to 0.35 s behind | | lost 2 blocks, 60, 84 | **117, 160, 88** |

Full load gained nothing. At the least memory the process peaked at 98 MiB of 108, against 95. [Bug 540](bugs/540-dear-honest-sets-past-the-cpu.md) is what still loses blocks.

## Each rule by itself

The same build on the quiet machine, with one rule switched off. The host disturbed these three runs more than those above.

| Switched off | Input | With the rule | Without |
| --- | --- | --- | --- |
| A turn goes on while the sets are open | `spin=8`, blocks of 12 | 12, 12, 12 | 2, 11, 5 |
| Waiters don't spin again for the same holder | `spin=8`, p99 in ms. All blocks came | 921, 4,153, 636 | **241, 301, 355** |
| Light slots | 4:4 beside 4:4, blocks lost | 0, 0, 0 | 1, 3, 2 |
| Drops wait for the log | the same | 0, 0, 0 | 1, 1, 0 |
| | 32:32 beside lone fragments | 0, 0, 0 in the runs above | 1, 1, 1 |

So the change to spinning was a wrong guess, and we took it out again. Its commit is "Stop spinning for a lock whose holder has lost its core".

Six more runs of 1,200 sets beside lone fragments lost 4, 1, 3, 0, 3 and 0 blocks. On an undisturbed machine, in turn, 1 run of 12 lost blocks, and none of 12 on 0.6.0. So **this is probably a regression**.

## Tests that changed

Each of these first fills a pool with sets, and checks that it did. Smaller sets no longer filled it, so each failed on that check.

| Test | Before | Now |
| --- | --- | --- |
| `slots_that_keep_memory_short_leave_the_tip_room_for_sets_that_come_slowly` | 60 lone fragments for each slot | 180, at a third of the size |
| `a_slot_whose_young_sets_wait_for_late_halves_opens_more_while_memory_is_short` | 2,000 lone fragments | 6,000 |
| `the_oldest_sets_go_first_whatever_their_slots` | 40 sets for each slot. Only 76 were now dropped, and it asks for 80 | 44 |
| `a_stall_puts_no_honest_slots_tail_aside_while_its_sets_have_room` | over 24 MiB held in 56 | over 19 in 44, since its sets are 22% smaller |
| `a_expensive_slot_that_pushes_out_another_slots_sets_runs_out_of_room_and_a_cheap_one_does_not` | drops of sets with no fragment, each charged for two witnesses | sets with two, since a drop is charged for those that it has |

`packets_that_come_scattered_leave_no_hashing_or_copying_for_the_lock` is gone. It checked the choice between two ways into a set, and only the one outside the lock is left.
