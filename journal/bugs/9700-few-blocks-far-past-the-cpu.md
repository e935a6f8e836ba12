# 9700: a node that is far short of CPU finishes fewer blocks than its CPU allows

Status: open

Found while measuring [the sieve](../sieve.md#past-the-cpu).

**Trigger.** `bench/node.py 'peak:5 --node-cores 1'`, which needs about 1.4 cores. Or the peak flood on two cores, or beside four hostile seats on eight.

**How it shows.** The first finished 0 of 25 and 3 of 15 blocks, and the second none. With hostile seats, 403 to 672 of 720 came, and workers waited for the owner's lock.
On a busy machine, `'round:3 --forgers'` also lost 0, 15 and 1 of 960 blocks, in the runs in which the sockets overflowed. The node says `overload`.

**Cause.** What overflows the ring is read from the sockets, at about twice the cost, so even one block's backlog overflows those too. In a flood the queue is never shut, so the node loses a part of each slot.

**Partly fixed.** A flood now narrows the queue to the newest slots. Shutting it early, or in a flood, let a forger [cost honest blocks](10180-pulses-prolong-an-overload.md), and was taken out. See [past the CPU](../past-the-cpu.md) for the figures.

**What is left.** With AVX2, `peak:6` on one core still finishes 0 to 4 blocks of 30. A block is lost if it overflows the ring and the sockets by itself. A node that is behind has finished none of the sets that are coming, so the kernel drops no copy, and all 200,000 packets of a block at peak load must wait.

**A fix to try.** While the ring is full, have the kernel drop exact repeats, by a keyed hash of the whole datagram. A hash of the header alone would let a forger's early copy hide the real fragment.

**Test.** `overload_spoils_every_block.py fifths=12 blocks=28`.
