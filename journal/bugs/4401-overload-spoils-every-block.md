# 4401: a node that stays short of CPU finishes no block

Status: fixed

Found by a model that traced bugs [821](821-two-cores-behind-a-veth.md) and [932](932-shuffled-small-sets-on-shared-cores.md).

**How it showed.** A lone node with 0.6 cores got full blocks in order. It read 80% of the packets, and finished only the first one or two blocks of 20. It did say `overload`.

**Cause.** The kernel opens a full socket once a quarter of it has been read. So [runs of drops](../drops-in-runs.md) come several times in each slot, and each costs a block some whole sets.

**Fix.** If a queue overflows again after 0.5 s of overload, a socket filter drops all that comes until the queue has been read, or the load ends. About as many packets are lost, but whole blocks fit between the runs.
A pause or one burst shuts no queue. Nor is the open queue shut in a flood of bad packets, since a forger's pulses would then keep honest strangers out for longer.

**Runs.** Two nodes ran at the same time, each on one core. Some shared it with busy programs. A cell has the blocks that came, and like runs differ by a factor of two or more.

| Load | Cores that the node got | Before | After |
| --- | --- | --- | --- |
| Bug 821's script, of 32 | 0.9 | 4 | 16 |
| 32:32 in order, of 20 | 0.6 | 2 | 7 |
| The same with six workers, whose sockets hold three times as much | 0.6 | 1 | 7 |
| 8:8 in order | 1.0 | 10 | 15 |
| 16:16 in random order | 1.0 | 1 | 14 |
| 32:32 in random order | 1.0 | 19 | 19 |
| The same | 0.6 | 1 | 5 |
| The same with six workers | 0.7 | 2 | 6 |
| The same with one worker | 0.6 | 0 | 0 |

**What failed.** "Try random drops and long runs of drops after a socket has overflowed" also drops at random, by how full the queue is, for 10 s after an overflow.

| Dropped | Bug 821's script, of 32 | 32:32 in order on 0.6 cores, of 20 | 8:8 in order on one core, of 20 |
| --- | --- | --- | --- |
| Nothing | 9, 5 | 1 | 19 |
| Up to 40% or 70% of parity alone | 8; 5 | not run | not run |
| Up to 20% of all | 6 | not run | not run |
| Up to 50% of all | 28, and 10 if it begins later | 1 | **7** |

That helps only while the share is within what the sets can spare, which the node does not know. Long runs need no such guess.

**Tests.** `overload_spoils_every_block.py` got none of 100 blocks in two runs before, and 17 to 26 in 20 runs after. The tests in `udp/shutter.rs` cover when a queue shuts and opens.

**Cost.** One atomic load for each read, and another while there is a backlog. An overloaded node is deaf for longer at a time, to probes too: for as long as it takes to read its queue. An overload that ends just then costs up to a queue's worth of packets more.

**What stays.** A block must fit in the queue together with what the node reads meanwhile. In the first table's last row, the queue holds a sixth of one.
