# 3042: searches in vain still hold up a validator that stays connected

Status: fixed

Found by a model testing the clients. The fix of [bug 2502](2502-vain-searches-hold-up-ancestors.md) had missed it.

**How it showed.** One member was silent, and three leaders had each made a parent up. A validator needed 20 old ancestors every 35 s. A later lot took 40 s, or 80 s with five liars, and 0.1 s with none.

**Cause.** There were two.

- Every follower over gRPC had room for only one search, whatever the node's memory. A second must leave the process half of its share. That half was taken of the quota for streams, which has no limit of its own, and was then checked against the real memory. Bug 2502 saw the single search, and wrongly blamed the remote ports.
- A sole search runs to its end once its block has made way for 30 s. Each liar's block earned that, so their searches of 20 s ran one after another.

**Fix.** The half is now that of the quota of memory. A process that does hold half of it can still have a sole search that is spared. One leader that has had no failure may then search beside it.

**Not chosen.** A rest between spared searches would still let an honest ancestor wait for a whole one. Sparing none would let a stream of quick searches starve a slow one. Neither was built.

**Cost.** Liars can make a follower hold four searches of 2 MiB, as the docs always said. Beside a spared search it can take 2 MiB past the half, so on a small node the process's own fetch is `busy` sooner. A process that lacks even those 2 MiB still waits for spared searches.

**Tests.** `things_without_a_limit_of_their_own_may_take_half_of_the_share_of_memory`, `one_leader_that_has_had_no_failure_searches_beside_a_spared_search`, and `spared_vain_searches_hold_up_ancestors.py`, in which each lot now takes 0.1 s. At the least `memory-limit` it does so too, and takes 40 s with only the first half of the fix.
