# 540: small honest sets that come far apart are lost when the workers have no time left

Status: fixed

Found by a model varying the scripts of bugs [244](244-shuffled-blocks-lost.md) and [271](271-small-late-sets-at-the-least-memory.md) after their fix. Version 0.6.0 loses blocks to the first four inputs too.

| Trigger | Script and options | Blocks lost, in three runs |
| --- | --- | --- |
| At the least memory, honest 2:2 sets get one packet, and the other 100 ms later. Liars send 100,000 lone fragments a second | `late_sets_at_least_memory.py own_k=2 sets=2000 k=2 rate=100000` | 4, 4 and 1 of 4 |
| The same sets beside unfinished 8:8 sets, on a disturbed machine | `own_k=2 sets=2000` | 0, 1, 0 |
| Late 4:4 sets have over an eighth of the packets | `own_k=4 sets=3000 rate=200000` | 0, 2, 0 |
| 8:8 sets come in random order near full load, on four slow cores that four programs keep busy | `shuffled_blocks_lost.py spin=4 k=8` | 3, 0 and 2 of 12 |
| Full blocks of late 32:32 sets beside those lone fragments. It lost blocks in 7 runs of 21, and 0.6.0 in none of 15, so this probably came with the fix of bug 271 | `late_sets_at_least_memory.py k=2 rate=100000 sets=1200` | 0, 1, 0. On a more disturbed machine 4, 1, 3, 0, 3, 0 |

**First guess.** At the least memory a node has one worker, so we blamed its time, and the log's rate of drops.

**Cause.** A trace showed five, which [one-account.md](../one-account.md) lists. The main one needs no lack of time: a liar's drops filled the part of the queue of reports in which small sets have room.
When time was short too, the honest slot looked dearer than the liars, and its packets were turned away first. The last row did not fail again, so it is not traced. Sets were aged on the worker's clock, which would explain it.

**Fix.** Each slot has one account, which charges it for the sets that it leaves unfinished. Drops don't count against other slots' room, packets aside always have some memory, and a set's life includes the wait in the sockets.

**Runs.** On a quiet machine no row lost a block, in two runs each. On a busy one with `KEELWAY_CPU=avx2`, rows 1, 2, 3 and 5 lost none in one run each. A build from just before the last change lost one block of row 2 there, in a run with six slow syncs.

**Tests.** `a_liars_drops_that_wait_for_the_log_keep_no_small_honest_set_from_being_recovered`, `no_set_is_dropped_as_old_while_the_workers_are_that_far_behind`,
`liars_are_over_their_share_and_honest_small_sets_beside_them_are_not`, and the last case of `sets_of_any_size_wait_100_ms_for_their_last_fragment_beside_liars_at_the_least_memory`. Each row is a script in CI.
