# 48: with over nine members, a block that one peer keeps is passed over, or called `not_found`

Status: fixed

Found by a model that checked a record of clients' requests. It had been a limit in the manual.

## How it showed

Of 13 members one kept an old fork block. History on 3 to 5 of the others passed over it, or named it as a gap (`history_misses_ninth_peer.py`).

## Cause

Eight peers listed the range. The others were asked only about the highest hole under a missing parent.

## The fix

With up to 33 members every peer lists every slot. In a larger cluster, all other peers are asked about the slots that still seem empty before any is passed over or named. A listed block spares them its slot only until its lister first fails to give one. [The design](../what-history-knows.md) has the options.

## What failed, and what is left

With over 33 members, a second version can still be overlooked if only a peer outside the followed ones has it, and no block that is read names it.

## Tests and runs

`a_fork_block_that_one_peer_keeps_comes_in_a_cluster_of_any_size` and `a_second_version_that_any_peer_of_a_small_cluster_keeps_comes_too` fail with the planted fault `history-asks-a-sample-of-peers`. Two more tests cover a false list and the number of searches. The script passes, with `gap=1` too. The simulator's probe no longer excuses clusters of over nine.

## Cost

A range with a skipped slot now calls every peer, once for each 2,048 blocks. At 62 calls a second that takes 40 s among 2,500 members, by arithmetic. No such cluster was run.
