# 332: with over 33 members, History gives a second version out of order

Status: fixed

**Found by** a model reading the manual against the promises. The fix of [210](210-history-overlooks-second-version.md) caused it.

**How it showed.** One of 40 members held another version of slot 944. History for 940 to 949 gave it after 949, though blocks are to come oldest first.

**Cause.** The peers that are not followed listed the range only after all blocks had been given.

**What the promise takes.** Until a peer has listed a slot, the node can't know whether it holds another version. So a call that is both whole and in order must hear from every peer before it gives a later slot.

| Option | Verdict |
| --- | --- |
| The round after the blocks, as in 44d32dd | The blocks come at once, but not in order. Each peer is called twice if a slot is empty: 408 paced calls among 208 peers. |
| The round first, and each peer is noted as a holder of what it lists | Not built. Among 2,500 members a stretch would keep 5 million holders in memory. |
| The round first, and a peer is noted only for a block that no trusted source lists | Chosen. The round also does the search for empty slots and asks for far links: 200 paced calls. |

**Fix.** The call moves on from a slot only once every peer that can be reached has listed it. Each lists up to 2,048 blocks ahead in one visit. If a trusted source then fails to give a block, the others list again from there, as they already did for empty slots.

**What went wrong.** The first build called every peer again for each page of blocks that the log lacked. The followed peers had been dropped for the many pages that they had listed ahead, so each page was news from everybody. A peer with news is now followed.

**Tests.** `a_version_that_one_peer_of_a_large_cluster_keeps_comes_in_order` and `a_version_comes_in_order_though_the_peer_that_lists_it_first_does_not_give_it` fail with their planted faults.
The two tests that bound a call's requests have their limits from before 210 again, for the default call. One figure can't return: a range without an empty slot took no paced call, and takes exactly one for each peer that is not followed.
On real nodes the version comes in its place among 40 and 120 members. No larger cluster was run.

**Cost.** The wait of 210 now comes after the first slot, and not at the end. It was 1 s among 120 members and 24 s with one of them paused, and by arithmetic it is 40 s or more among 2,500. A node that is cut off tries every peer before it gives its second slot.
Blocks that all holders trim meanwhile become gaps. A range with an empty slot had such a wait already. Fills and the Python example set `skip_last_round`, and pay nothing.
