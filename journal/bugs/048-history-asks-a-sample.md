# 48: with over nine members, a block that one peer keeps is passed over, or called `not_found`

Status: open

Found by a model that checked a record of clients' requests. It had been a limit in the manual. Only the overloaded case, at the end, is still open.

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

## What is open

A model testing peers had 236 of 240 members on four cores call History at once (`many_histories.py`). In two rounds, 11 and 20 calls passed over a fork block of a live peer, and exited 0. With 150 members, or four callers, none did.

Two missed answers in a row make a peer unreachable (`Source::note_silence`). A handshake that passes its 2 s is one, and so is a hang-up. So a busy holder is left out after 4 s or less, not 20. A test with a holder that times out for 19 s confirms this rule's effect.

## What was tried, and not kept

Only refusals ended a peer's 20 s early, and a hang-up was held back for 2 s, to count like a timeout. That test, 600 seeds and the 15 lighter runs of History's scripts passed.
On the overloaded cluster, in one round that waited 100 s, no call passed over the block. But only 8 of 236 ended well, 22 named a gap though the holders were up, and 206 had not ended. Other work shared the machine, and the old rule was not run beside it.
A silent peer also cost a call with a skipped slot 22 s, not 4.

So more tries alone seem not to be enough. A guess is that they feed the overload, since each handshake that times out is work thrown away. They need what [bug 54](054-fetch-says-not-found.md) lists: longer handshakes after a timeout, and fewer at a time.

Two more findings come from reading:

- `list_far_links` also leaves a peer out after two missed answers.
- `EADDRNOTAVAIL` counts as a refusal, though it may be this node's lack of ports. It should be tried again like a timeout, and not be added to `is_own_trouble`: an IPv6 peer can give it for good on a host without IPv6, and would then fail every call.
