# 9803: a node with little memory or one worker loses most blocks in a flood

Status: fixed

Found by a model that measured the sieve.

**Trigger.** The peak flood at `memory-limit = "256MiB"`, or full load with a flood at `owners = 1` on four cores.

**How it shows.** One run of each kept 2 of 10 and 0 of 5 blocks, while cores were idle. At that limit, 0.7.0 kept none either. See [the figures](../figures-of-the-ring.md).

**Cause.** The idle cores had no worker: those settings leave one or two, and they were busy. With a ring of 32,768 cells they just held the flood. A small ring overflowed at the first stall, and a packet from the sockets costs ten times as much to read, so they never caught up.

**Fix.** Workers and ring got what the other parts of the memory left. A node without peers now pays for up to six workers and a ring of 4,096 cells first, with up to a quarter of its rows. With `owners = 1` it gets the usual ring.
At 256 MiB, three runs kept all 15 blocks, against 7, 0 and 0. [The figures](../skipping-slots.md#real-nodes) show that a larger ring adds nothing. [Earlier tries](../past-the-cpu.md) had the kernel drop old slots, and lent one more worker.

**Cost.** At the least limit, the largest slots end early if over a fifth of the leaders lie, where it took a third.

**What stays.** `owners = 1` gives the node one core for its packets. Full load takes about 0.9 of that, so 700,000 further packets a second would have to cost under 0.15 µs each, and an aimed forgery costs over 1. Three such runs kept 6 blocks of 7, before and after.

**Tests.** `a_lone_nodes_workers_and_ring_are_paid_for_first`, and `flood_outruns_node.py case=memory`.
