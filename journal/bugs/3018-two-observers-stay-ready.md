# 3018: two observers that feed each other stay ready once their member is gone

Status: fixed

Found by a model that checked clients' records.

**How it showed.** No block came, but both said `ready`, fetch said `not_found`, and a client with a second node never failed over.

**Cause.** A node tells only non-members that it is not ready, and went by its list of peers. An observer's list has its upstreams. The test of loops had three nodes, so no asker was an upstream.

**Fix.** Whoever is served as an observer is told.

**Test.** `two_observers_that_feed_each_other_know_when_their_member_is_gone`, and `observer_stays_ready_when_cut_off.py`.

The other observer needs the fix too.
