# 920: an observer never gets the chain's version of a block that its upstreams did not log
Status: fixed

**Found by** running real observers beside an equivocating leader, before any release.

**How it showed.** One of three members logged a slot's other version. Its own followers got the chain's version as an ancestor. Those of its observer got `missing` for good, and History and fetch said "not found".
The same held for an observer of an observer. So one equivocation stopped every consumer below that upstream.

**Cause.** An observer can call only its upstreams, and they answered only from their logs. A fetched ancestor is not logged beside another version.

**Fix.** An upstream whose log lacks the sets that an observer asks for asks up to 16 of its own peers, checks the answer and passes it on. Observers that want the same sets share one lookup.
There are eight at most, two for each observer, and a fruitless one keeps its place for a second. One that goes round a loop of observers ends after 3 s.

**Not chosen.** A search of all members, as for the node's own consumers, would let a stranger's made-up id cost 2,500 handshakes. The version that a chain builds on is common, and a follower asks again, with other peers drawn.

**Test.** `observers_get_a_version_that_no_upstream_has_logged`.
