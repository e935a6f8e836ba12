# Past the CPU: dropping slots in the kernel

## The problem

Bugs [9700](bugs/9700-few-blocks-far-past-the-cpu.md), [9802](bugs/9802-peak-flood-without-the-filter.md) and [9803](bugs/9803-small-node-in-a-flood.md) had one cause. A node that falls behind gets slower, in two ways:

- What overflows the ring comes from the sockets, at 1.2 µs a packet in place of 0.1.
- The kernel drops only the copies of finished sets. A node that is behind has finished none of the sets that are coming, so it gets all 2.4 copies of all 64 fragments.

So a node that could just hold a load never recovers from its first stall. The only cheap place to shed is the kernel.

A node without peers now [skips whole slots](skipping-slots.md), and no longer shuts its queue. It still narrows that, but only when the sockets are about to overflow.

## Finding the cause

Bug 9803 said that blocks were lost with idle cores. The threads' own times showed that those nodes had one or two workers, and that these were busy. One run each, with the ring's size forced:

| Workers | Ring, cells | Load | Blocks |
| --- | --- | --- | --- |
| 2 | 2,048 | peak flood | 0 of 10 |
| 2 | 8,192 | peak flood | 0 of 10 |
| 2 | 32,768 | peak flood | 10 of 10 |
| 7 | 2,048 | peak flood | 10 of 10 |
| 1 | 4,096 | full load and a flood | 0 of 5 |
| 1 | 32,768 | the same | 5 of 5 |

So it takes both few workers and a small ring.

## Options

| Option | Outcome |
| --- | --- |
| The kernel drops the slots that were given up, as bug 9700 proposed | Not built. Their packets come by the ring while the node has nothing else to do, so it would save a tenth of an idle core |
| A rank for each slot, in a table | Not built. Classic BPF has no tables, so a node without rights would gain nothing |
| A classic program that drops junk, as bug 9802 proposed | Not built. Junk is 100,000 of the flood's 2.4 million packets |
| The kernel drops the first packet of each signature, or repeats by header | Not built. The first loses blocks without parity, and the second lets a forger's early copy hide the real fragment |
| **One range of slots** | Two words for the eBPF filter, and 17 steps of classic BPF |

A leader who sends an old slot stretches the range, and the queue then acts as it did before. One who sends early [could shrink it](bugs/10181-early-leader-narrows-the-port.md), so it begins no later than the tip.

## Figures

Blocks that came, in each run. The Xeon has AVX-512, and compilers kept its other cores busy. The EPYC has AVX2, and was idle. Its runs are from before the changes under "Wrong guesses", and its "before" is from [the ring's figures](figures-of-the-ring.md).

| Load | Xeon, before | Xeon, after | EPYC, before | EPYC, after |
| --- | --- | --- | --- | --- |
| Peak flood at 256 MiB | 0, 1 of 10 | 10, 4, 4, 7, 6, 9 | | 11, 9 of 15 |
| Full load and a flood, `owners = 1` | 0, 0, 0 of 5 | 4, 4, 4 | | 6, 4 of 7 |
| Peak flood without rights | 8, 9 of 10, on 6.3 cores | 10, 10, 10, on 5.1 | 11, 14 of 15, on 7.4 | 15, 15, on 5.6 |
| The same, aimed at the tip | 10 of 10 | 9 | | |
| Peak flood on two cores | 12 of 15 | 20 of 20, 15 of 15 | | 4, 15 of 20 |
| Forgers on two cores | 1 of 15 | 5, 1 | | |
| Round load on one core | 260 of 1,280, with AVX2 forced | 587, with AVX-512 | | |
| Peak load on one core | 16 of 30 | 17, 16, 25; with AVX2 forced, 4 | | 0, 2 |
| 1.5 times that | | 0, 0 of 25 | | |

Narrowing gives nearly all of the gain, since the first, second, third and fifth rows seldom shut. Shutting early has no gain that stands out at peak load, where one block overflows the buffers by itself. The two runs of the round load are not comparable.

After an overload, a shut queue had been read within 25 to 440 ms in the runs that were traced.

## Two ways to shut that were taken out

The figures above are of a lone queue that also shut in a flood. For a second after an overload it shut *early* too, at a fifth of its room, and let the sending slots in. The last commit with both is
"Let neither a forger's pulses nor an early leader shut honest slots out of a lone node (10180, 10181)". A model that tested them found that each helps a forger:

- **Shutting early** renewed itself, so pulses that fit the buffers [cost nearly every block](bugs/10180-pulses-prolong-an-overload.md).
- **Shutting in a flood** loses whole each slot that begins meanwhile, where parity covers a mild overflow. A flood that names a slot ahead of the tip passes a narrow queue. With light blocks on one core, it cost 1 and 6 of 12 blocks. Without it, and before any of this work, the same flood cost none.

These runs took turns on the busy Xeon:

| Blocks that came | With both | Without |
| --- | --- | --- |
| Peak flood at 256 MiB, of 15 | 13, 10, 7, 13 | 10, 0, 3, 1 |
| Peak flood on two cores, of 15 | 15, 12 | 15, 15 |
| Round load on one core, of 960 | 485, 857 | 534, 679 |

So most of the gain at 256 MiB came from shutting after all, and bug 9803 is nearly as it was. We gave that up, since a forger must gain nothing by a rule.
An earlier series showed the opposite for that row, 13 and 11 against 15 and 15, but stray programs had held its senders back. The first two wrong guesses below are about those rules.

## Wrong guesses

- **That the slots under way are always worth sparing.** After an overflow they have already lost packets, and letting them in kept the queue shut for 260 ms in place of 60.
- **That half-full sockets with drops are overflowing.** A narrow queue always has drops, so it was shut at 55%, which cost a block. Three quarters worked.
- **That the first good run had fixed 9803.** It kept 10 of 10, and the next kept 4.

"Try copying parked packets out of a small ring" leaves the whole ring for stalls. It kept 9 and 10 blocks at 256 MiB against 6 and 9, and the same 4 of 5 with one worker. It was taken out, since it takes 10 MB beside the sockets' pool, which the plan counts only once.

## What stands in the way

At peak load a block has 200,000 packets, and a one-core node's ring and sockets hold 90,000. With AVX2 it works off under half of a block while that comes, so even a block that has the node to itself overflows.
Only dropping exact repeats in the kernel would change that, by a keyed hash of each whole datagram.

## What the filter costs the kernel

The kernel's cores in the peak flood, with a trial switch for each row:

| The filter | Xeon | EPYC |
| --- | --- | --- |
| as it is | 3.0 | 6.8, 6.4; 5.5 in a run of 110 s |
| judges each packet, but copies none | 1.75 | 4.9, 4.7 |
| reads the ring's head with an atomic add, to own its cache line at once | 3.3, 3.25 | 6.1, 5.6 |
| runs at the link's ingress | 2.1 | 3.1, 3.1 |

- On the Xeon the program is half of the kernel's time. Of that, 60% is the wait for the cell's 20 cache lines, 11% the ring's head, and 9% the miss in the table of finished sets.
- A ring of 3 MB in place of 46 did not shorten that wait: at peak load, 0.99 cores against 1.03 on the Xeon, and 2.1 against 2.0 and 2.3 on the EPYC.
- On the EPYC, a filter that copied nothing would still miss the target of 3.5. The link's ingress meets it, so the cost lies in IP, UDP and the socket.
- `filter-link` still can't be the default, since it runs ahead of the firewall.
- The atomic add gained on one machine what it lost on the other, and within the spread of the first row. It was not kept.

A member's ticketed duplicates were thought to be its main cost. Its profile in the peak flood has no such peak: the largest item was 5% for finding the tickets of strangers' packets, which bare fragments now skip.
Filtering those duplicates would also have to stop whenever a leader has summoned the node as a witness, so it was not built.

## Settled slots in place of a range

The range dropped every slot below those that were sending, so a pulse [cost a late leader its block](bugs/10182-a-narrowed-queue-drops-a-late-slot.md).

| Option | Outcome |
| --- | --- |
| No narrowing | Not built. It gives up the first table's gains, such as every block of the peak flood without rights |
| Narrow only once the sockets overflow | Not built. Parity covers a mild overflow, and the late slot would still be lost whole |
| One range, from the lowest slot that lacks its block | Not built. One skipped slot would end narrowing for a minute |
| Drop the slots that opened sets earlier, but not lately | Not built. It loses a block whose second half is late |
| **Drop the slots whose block is logged, as up to 16 runs** | The ledger gives the port that set at each tick. It replaced the guess from opened sets |

Slots from before the start count as settled too, or narrowing would do little in a node's first minute. With many seats of which some are empty, 16 runs cover little of the window, so narrowing then gains little.

Three runs in turn on 32 idle EPYC cores with AVX2. The new build also has [the changes for the least memory](least-memory.md).

| Case | Before: blocks; p99, ms | Cores | After: blocks; p99, ms | Cores |
| --- | --- | --- | --- | --- |
| `lone:3` | all; 2.1, 2.6, 2.4 | 1.34–1.49 | all; 2.3, 1.9, 2.2 | 1.46–1.58 |
| `peak:3` | all; 6.3, 2.9, 3.6 | 1.80–2.07 | all; 3.1, 2.9, 3.6 | 1.86–1.91 |
| `peak-flood:3` | all; 45, 7.6, 4.4 | 2.54–3.71 | all; 36, 3.6, 8.7 | 2.35–2.84 |
| `round:3` | all; 5.5, 4.0, 3.5 | 1.82–2.04 | all; 3.6, 4.4, 4.0 | 1.74–1.94 |
| `forgers:4` | all; 10.5, 14.8, 39 | 2.89–3.71 | all; 12.8, 30, 38 | 3.21–3.71 |
| `peak-flood-no-rights:3` | all; 40, 42, 34 | 5.39–6.63 | all; **51, 54, 54** | 5.75–5.84 |
| `peak-flood:3` on two cores | 0, 5, 6 of 15 | 1.9 | 5, 11, 9 of 15 | 1.9 |
| `peak-flood:3` at 256 MiB | 11, 0, 11 of 15 | 2.2–2.4 | **0, 14, 1** of 15 | 3.0–3.4 |

The p99 without rights was higher in all three runs, and we did not trace why.

The forgers' single tactics ran only on the busy Xeon, where every run was void. Five kept all 10 blocks. In three runs in turn, `false-versions:2` kept 10, 2 and 6 before and 8, 7 and 5 after, and one more run after kept none.
`open-copies:2` kept 1, 6 and 3 before, and 8, 2 and 10 after.
