# 794: a closed slot's torn block keeps the leader's other version from followers
Status: fixed

**Found by** [a test of torn sets](../power-cuts-and-promises.md) beside an equivocating leader, before any release.

**How it showed.** The chain went on from a version that a peer held. A follower got `missing` for it, and never the block.

**Cause.** The log still looks for a block of such a slot, so the search handed it the fetched one. It wants only the torn set from that, and dropped the rest.

**Fix.** The search asks whether the torn block has another id. If so, the ancestor is one that the log can't take, and goes straight to the follower.
A first fix did that for any block of such a slot. But then the torn block itself could reach a follower before it was durable again.

**Script.** `torn_set_of_another_version.py shared=2 old=1 only=follow slots=30` failed without the fix.
