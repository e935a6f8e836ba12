# 540: small honest sets that come far apart are lost when the workers have no time left

Status: open

Found by a model varying the scripts of bugs [244](244-shuffled-blocks-lost.md) and [271](271-small-late-sets-at-the-least-memory.md) after their fix. Version 0.6.0 loses blocks to the first four inputs too.

| Trigger | Script and options | Blocks lost, in three runs |
| --- | --- | --- |
| At the least memory, honest 2:2 sets get one packet, and the other 100 ms later. Liars send 100,000 lone fragments a second | `late_sets_at_least_memory.py own_k=2 sets=2000 k=2 rate=100000` | 4, 4 and 1 of 4 |
| The same sets beside unfinished 8:8 sets, on a disturbed machine | `own_k=2 sets=2000` | 0, 1, 0 |
| Late 4:4 sets have over an eighth of the packets | `own_k=4 sets=3000 rate=200000` | 0, 2, 0 |
| 8:8 sets come in random order near full load, on four slow cores that four programs keep busy | `shuffled_blocks_lost.py spin=4 k=8` | 3, 0 and 2 of 12 |
| Full blocks of late 32:32 sets beside those lone fragments. It lost blocks in 7 runs of 21, and 0.6.0 in none of 15, so this probably came with the fix of bug 271 | `late_sets_at_least_memory.py k=2 rate=100000 sets=1200` | 0, 1, 0. On a more disturbed machine 4, 1, 3, 0, 3, 0 |

**Cause.** At the least memory a node has one worker, which opens about 80,000 sets a second, and its log takes about 55,000 drops. Past that, packets are put aside. An honest slot with such sets is as dear as the liars,
and with over an eighth of the packets it is not light. The sets leave about 2 MB for what is put aside, so its packets are soon turned away. Lone packets also overflow the unverified queue, which knows no slots.
We traced the first and third rows. In the fourth the node got two cores, which is probably less than the input needs.
The last row was not traced. Larger sets used to fill the pool at about 50,000 a second, and the liars' further packets were turned away unchecked. The worker now checks them, which may be what leaves it no time.

**Proposed fix.** Share the memory and the turns of the packets aside by each slot's demand, and not only by its price. Make opening and dropping a set cheaper.

**Test.** The first row. CI runs it and expects it to fail.
