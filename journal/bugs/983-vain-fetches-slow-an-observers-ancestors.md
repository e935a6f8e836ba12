# 983: fetches of blocks that nobody has hold up an observer's ancestors

Status: fixed

**Found by** a model's [record check](../record-check-of-0.7.md). In three runs, a new follower on a wiped observer lacked an ancestor after 30 s. In the one that was timed, it was still getting blocks, in bursts.

**How it showed.** A follower on a new node wants 45 small blocks, which its peers have in their logs, while six programs keep fetching ids that nobody has.
Followers' searches for a liar's lost versions are such fetches too. It cost time, and no byte was wrong. Each cell is of one run on a busy machine.

| The new node is | Before | After |
| --- | --- | --- |
| an observer, or a spare | 9 blocks in 10 s | 0.9 s |
| the same, and a member is paused | 6 blocks in 10 s | 0.8 s |
| a member | 0.1 s | 0.1 s |
| the same, and another member is paused | 5 blocks in 10 s | 0.8 s |

**Cause.** A node has two turns for searches of all peers, and each ancestor queued for one, even if the first peer had it. A search in vain keeps its turn for about a second where an upstream rations its [lookups](920-observer-lacks-the-chains-version.md), and for 20 s beside a silent peer.
So members had the bug too, and 0.6.0 has the same queue. The fix of [bug 981](981-spare-lacks-the-chains-version.md) brought it to spares whose peers are all well.

A second queue lay behind that one. A connection answers in order, so two lookups that waited for a silent peer held both connections to an upstream.

**Fix.** Once no turn has come free for 100 ms, a waiting fetch asks its first eight peers what they have in its slot. If one lists the block, they race for it without a turn. A list starts no lookup.
An observer's or a spare's searches have connections of their own.

**A third queue.** With only that fix, two of four record checks with a short window still failed, with one ancestor every 4 to 13 s. A follower has one search at a time for each leader, so its true ancestors waited behind its own vain searches, and every follower repeated those.
So now a node's followers repeat a failed search one at a time, after a rest of 16 times its length, or 8 s at most. The same four seeds then passed, and so did four new ones.

**What stays.** A block that turns up during such a rest is found only after it. A block that none of those peers has logged needs a search, and waits for its turn in order of arrival. That became [bug 4603](4603-vain-searches-hold-up-lookups.md). A peer charges 20 ms for a list, which is the 0.8 s above.

**Tried.**

- A lookup for the next step along a chain got a place of its own. That changed nothing, since these blocks need no lookup.
- A fetch asked for lists as soon as it found no free turn. Quick vain fetches then used up the peers' ration of lists, and the member of the third row took 2.6 to 3.5 s.

**Tests.** `searches_in_vain_hold_up_no_block_that_a_near_peer_has`, `a_failed_search_is_repeated_by_one_follower_after_a_rest_that_suits_its_length`, and `vain_lookups_slow_ancestors.py`.
