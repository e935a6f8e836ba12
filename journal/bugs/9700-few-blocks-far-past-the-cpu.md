# 9700: a node that is far short of CPU finishes fewer blocks than its CPU allows

Status: open

Found while measuring [the sieve](../sieve.md#past-the-cpu).

**Trigger.** `bench/node.py 'peak:5 --node-cores 1'`, which needs about 1.4 cores. Or the peak flood on two cores, or beside four hostile seats on eight.

**How it shows.** The first finished 0 of 25 and 3 of 15 blocks, and the second none. With hostile seats, 403 to 672 of 720 came, and workers waited for the owner's lock.
On a busy machine, `'round:3 --forgers'` also lost 0, 15 and 1 of 960 blocks, in the runs in which the sockets overflowed. The node says `overload`.

**Cause.** What overflows the ring is read from the sockets, at about twice the cost, so even one block's backlog overflows those too. In a flood the queue is never shut, so the node loses a part of each slot.

**Mostly fixed.** The node [skips whole slots](../skipping-slots.md) that would not fit, and its ring is twice as large. With a share f of the CPU that it needs, it finishes over 0.8 f of the blocks from about f = 0.55.
`peak:6` on one core finished 12 blocks of 30 in place of none, and the round load 837 of 1,280 in place of 375.

**What is left.** On one core, f = 0.5 kept 10 and 11 blocks of 30, and f = 0.4 kept 5. A block of N packets needs room for (1 − f) × N, and 0.8 f takes (1 − 0.4 f) × N. At full load that is 72,000 and 101,000 for f = 0.4, and such a node can count on 92,000.
Without the filter it has only the sockets' 44,000. A node that a flood puts past its CPU skips nothing, since a forger would then choose the slots.

**A fix to try.** A ring of 131,072 cells where the limit has room, which takes 88 MiB more.

**Tests.** `half_the_cpu_spoils_blocks.py share=0.2` shows what is left. The fixed part has that script with its usual share, `overload_spoils_every_block.py fifths=12 blocks=28`, and `a_node_keeps_four_fifths_of_the_blocks_that_its_cpu_allows_and_all_with_a_fifth_to_spare`.
The last accepts 0.75 f below f = 0.4, where the model misses 0.8 f. With the larger ring, `overload_spoils_every_block.py` no longer overloads a node on a fast core, so there it guards only the ring's size.
