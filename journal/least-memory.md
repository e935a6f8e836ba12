# Late sets beside liars, at the least memory

## The problem

[Bug 10202](bugs/10202-late-full-blocks-at-the-least-memory.md) lost most blocks of `late_sets_at_least_memory.py k=2 rate=100000 sets=1200`. The honest slot needs 11 MB at all times there, of a pool of 15 to 29 MB.

A profile showed one worker that was always busy, and no function above a tenth of its time. A trace of the owner every 25 ms showed far more: the pool, the wait in the sockets, and each slot's bytes, packets and gate.

## What the trace showed

1. **One worker is too few.** It fell behind by up to 0.5 s, and the sockets overflowed, while three cores had next to nothing to do.
2. **It gave the liars far more than its spare time.** A turn at the packets aside every 2 ms was meant to take a tenth of a core. It opened 13,000 liars' sets a second, which we put at a third.
3. **The slot that had just finished kept its share of the memory.** Shares went by recent packets. At a change of slot the new one had under a third of those, so it was held to 10.7 MB.
   Past its part a slot can't even add to its sets. So the fragments that would have finished them were put aside, and turned away. This needs no lack of time: it happened with three workers and no wait.
4. **Liars' packets counted against the honest slot too**, when a wave of their drops had shrunk the pool. A drop frees next to nothing until it is logged.
5. **Reading the ring first tears sets apart.** The liars' packets that were turned away passed for a flood. New packets then overtook a backlog of 0.5 s in the sockets, and the owner took the wait for none.

## Options

Runs that kept all four blocks, on a Xeon with AVX-512 at a load of 30 to 170. Like runs differ a great deal there.

| Change | One worker | Two | Three |
| --- | --- | --- | --- |
| None | 0 of 8 | 0 of 1 | 0 of 1 |
| Oldest first in such a flood, or the sockets' true wait, for 5 | 0 of 2 | 0 of 3 | 0 of 2 |
| Oldest first, with a ring of 12 MiB | 0 of 1 | | |
| Oldest first, with a turn every 8 ms for 2 | 0 of 1 | | |
| Shares among the slots that use them, for 3, with or without a change for 5 | 0 of 6 | 7 of 13 | 1 of 1 |
| That, oldest first, and a turn every 8 ms | 2 of 2 | | |
| Shares, cheap slots first for 4, and a turn every 8 ms while short of time | 2 of 4 | 3 of 3 | 2 of 3 |
| The same, oldest first | 2 of 3 | | |
| The same with the sockets' true wait | 0 of 3 | | |
| **That without a change for 5, and with the sets paying for the second worker** | | 14 of 17 | |

On 32 idle EPYC cores with AVX2, the last row kept all four blocks in 4 runs of 6, and lost one in each of the others. Before, each of 5 runs lost two to four.
[The usual loads](past-the-cpu.md#settled-slots-in-place-of-a-range) cost the same.

The second worker's 3 MiB come out of the sets' reserved part, so the least limit is as it was. A node with peers has nothing to spare there.
Only slots that are over their share get the rarer turns, since a flood also pushes honest packets aside.

"Try reading oldest first in a flood that the unverified queue can hold" was taken back. Its gain did not stand out, and reading the ring first is what lets a node catch up in the peak flood.

## Wrong guesses

- **That it was only a lack of time**, as the bug's file said. Three workers lost blocks too, through cause 3.
- **That the ring's order was the root**, since it was the most striking thing in the first trace. It is only a consequence of falling behind.
