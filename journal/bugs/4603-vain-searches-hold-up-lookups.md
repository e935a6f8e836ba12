# 4603: two searches in vain hold up the ancestors that an upstream must look up

Status: fixed

It is what stayed of bug 983, and the fix of bug 2403 made it worse. Found by a model that checked clients' records.

**How it showed.** An observer's follower lacked two ancestors that nobody had, and then six that a member held and the upstream did not. Each time is of one run, on a busy machine.

| Another member is | Before | After |
| --- | --- | --- |
| waiting for its host's tip | 18 s | 0.4 s |
| paused | 6 s | 0.4 s |
| always "catching up", with three followers | one of six in 100 s | 12 s |

**Cause.** An observer or a spare has two turns for searches. Each lasts 20 s while the upstream says "ask again". Only a block that an upstream listed could pass them.

**Fix.** Once no turn has come free for 1 s, each waiting search gets one try, on a connection of its own, which ends when no set has come for 3 s. A try that fails says nothing, and the search keeps its place in the queue.
An upstream works on three transfer requests of a peer at a time, so a third lookup would have held up all the rest. Up to four requests that wait for lookups now count apart from those.

**Options not taken.** Neither was built. A turn for each request would still cost each ancestor up to 3 s, since a request waits that long for its lookup. It would also, like more turns, spread a search's requests so far apart that a slow recheck is stale before it is asked for.

**What stays.** Tries go in order of arrival, so each new search in vain that is ahead costs 3 s. That is the 12 s above.

**Tests.** `searches_in_vain_hold_up_no_block_that_an_upstream_can_look_up`, and `unready_member_starves_ancestors.py`.

**Cost.** One more lookup for a search that waits, within the upstream's ration, and up to two more connections to each upstream.
