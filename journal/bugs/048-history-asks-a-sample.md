# 48: with over nine members, a block that one peer keeps is passed over, or called `not_found`

Status: fixed

Found by a model that checked a record of clients' requests. It had been a limit in the manual. A model testing peers then found the overloaded case.

## How it showed

Of 13 members one kept an old fork block. History on 3 to 5 of the others passed over it, or named it as a gap (`history_misses_ninth_peer.py`).

## Cause

Eight peers listed the range. The others were asked only about the highest hole under a missing parent.

## The fix

With up to 33 members every peer lists every slot. In a larger cluster, all other peers are asked about the slots that still seem empty before any is passed over or named. A listed block spares them its slot only until its lister first fails to give one. [The design](../what-history-knows.md) has the options.

## What failed, and what is left

With over 33 members, a second version could still be overlooked. That was [bug 210](210-history-overlooks-second-version.md).

## Tests and runs

`a_fork_block_that_one_peer_keeps_comes_in_a_cluster_of_any_size` and `a_second_version_that_any_peer_of_a_small_cluster_keeps_comes_too` fail with the planted fault `history-asks-a-sample-of-peers`. Two more tests cover a false list and the number of searches. The script passes, with `gap=1` too. The simulator's probe no longer excuses clusters of over nine.

## Cost

A range with a skipped slot now calls every peer, once for each 2,048 blocks. At 62 calls a second that takes 40 s among 2,500 members, by arithmetic. No such cluster was run.

## Under overload

A model testing peers had 236 of 240 members on four cores call History at once (`many_histories.py`). In two rounds, 11 and 20 calls passed over a fork block of a live peer, and exited 0. With 150 members, or four callers, none did.

Two missed answers in a row made a peer unreachable. A handshake that passed its 2 s was one, and so was a hang-up. So a busy holder was left out after 4 s or less, not 20.

## What was tried, and not kept

Only refusals ended a peer's 20 s early, and a hang-up was held back for 2 s, to count like a timeout. That test, 600 seeds and the 15 lighter runs of History's scripts passed.
On the overloaded cluster, in one round that waited 100 s, no call passed over the block. But only 8 of 236 ended well, 22 named a gap though the holders were up, and 206 had not ended. Other work shared the machine, and the old rule was not run beside it.
A silent peer also cost a call with a skipped slot 22 s, not 4.

So more tries alone are not enough: each handshake that times out is work thrown away, and feeds the overload.

## The fix for overload

- A miss has a type (`Miss`). A kernel takes a TCP connection however busy its node is, so a slow handshake or a hang-up after that shows a peer that is up. Only such a peer gets the full 20 s.
  One that refuses, or whose machine does not answer, is still left out after two tries, so a dead member does not cost each call 20 s.
- The handshake gets 2, 4 and then 8 s. Time in the node's own queue of connections is not charged to the peer.
- A search asks 8 to 64 peers at a time, and fewer while most answers take over 0.9 s (`Breadth`). Liars under a third can't shrink that.
- While over a third of the peers that have answered lately were slow, every peer gets six times as long (`Load`).
- A busy peer that lists the block gets 80 s for its first set, and a server drops the waiting request of a caller that has hung up.
- Far links are asked for by the same rule.
- `EADDRNOTAVAIL` is tried again like a machine that does not answer. As the node's own trouble it would let one IPv6 peer fail every call on a host without IPv6.

The last two came from a failure. With the first three alone the script passed, but beside a load average of 400 and more, 34 calls of one round passed over the block. A trace showed why: the holder had every caller's request in its queue, and all other peers answered at once.
So the cluster did not look overloaded, and the holder was silent for its whole 20 s.

An error whenever a busy peer is given up was not chosen: one liar that takes connections and says nothing would fail every call.

`many_histories.py`: 236 of 236 calls gave the block in each round, in about 22 s. Before, on the same cores, one call of a round passed over it.
`a_fork_block_comes_though_its_only_holder_is_too_busy_for_a_quick_handshake`, `a_peer_that_gets_busy_at_any_moment_still_names_its_far_parent` and, on real sockets, `a_holder_whose_handshakes_take_over_four_seconds_is_not_passed_over` each fail with their planted fault.

**Cost.** A call with an empty slot waits 22 s for a paused peer, and 6 s for a machine that is off. Both were 4 s. A liar that lists a block and then stalls costs a call 80 s, not 20, unless another peer lists that block too. Such waits added up, which was [bug 194](194-liars-take-turns-to-hold-history.md). Nothing is remembered between calls, so each of a fill's calls pays for a paused peer anew. A peer that is up and answers nothing for its stated time still counts as unreachable, as the contract says.
