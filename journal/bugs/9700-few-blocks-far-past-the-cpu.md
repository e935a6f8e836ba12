# 9700: a node that is far short of CPU finishes fewer blocks than its CPU allows

Status: open

Found while measuring [the sieve](../sieve.md#past-the-cpu).

**Trigger.** `bench/node.py 'peak:5 --node-cores 1'`, which needs about 1.4 cores. Or the peak flood on two cores, or beside four hostile seats on eight.

**How it shows.** The first finished 0 of 25 and 3 of 15 blocks, and the second none. With hostile seats, 403 to 672 of 720 came, and workers waited for the owner's lock.
On a busy machine, `'round:3 --forgers'` also lost 0, 15 and 1 of 960 blocks, in the runs in which the sockets overflowed. The node says `overload`.

**Cause.** What overflows the ring is read from the sockets, at about twice the cost, so even one block's backlog overflows those too. In a flood the queue is never shut, so the node loses a part of each slot.

**Proposed fix.** Have the kernel's filter drop the packets of slots that were given up, and give a slot up before the ring overflows.

**Test.** The benchmark above.
