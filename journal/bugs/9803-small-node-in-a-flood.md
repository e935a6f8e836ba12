# 9803: a node with little memory or one worker loses most blocks in a flood

Status: open

Found by a model that measured the sieve.

**Trigger.** The peak flood at `memory-limit = "256MiB"`, or full load with a flood at `owners = 1` on four cores.

**How it shows.** One run of each kept 2 of 10 and 0 of 5 blocks, while cores were idle. At that limit, 0.7.0 kept none either. See [the figures](../figures-of-the-ring.md).

**Cause.** The idle cores had no worker: those settings leave one or two, and they were busy. With a ring of 32,768 cells they just held the flood. A small ring overflowed at the first stall, and a packet from the sockets costs ten times as much to read, so they never caught up.

**Partly fixed.** When a flood fills the sockets, the kernel drops the slots before those that are sending, which is nine tenths of a flood over the window. At 256 MiB, four runs then kept 0 to 10 blocks of 15. Shutting the queue too kept 7 to 13, but let a forger cost other nodes blocks. See [past the CPU](../past-the-cpu.md).

A node without peers now also gets [one more worker](../least-memory.md) than its limit has room for. That did not help here: with 200 ms slots, 256 MiB is within 5 MiB of the least.
Three runs kept 0, 14 and 1 blocks of 15 on three workers, against 11, 0 and 11 on two.

**What is left.** The sieve holds half of a ring of 2,048 cells, and the workers' batches a quarter, so 0.3 ms are left for a stall. With `owners = 1`, the sockets overflow within 20 ms, before the flood is known as one.

**A fix to try.** Give the ring 12 MiB before the limit goes to other parts, or copy parked packets out of a small ring. The second kept 9 and 10 blocks against 6 and 9, but its 10 MB have no budget.

**Test.** `flood_outruns_node.py case=memory`. The fixed part has `only_a_flood_that_fills_the_sockets_narrows_a_lone_queue` and `the_kernel_drops_just_the_slots_that_a_lone_queue_shuts_out`.
