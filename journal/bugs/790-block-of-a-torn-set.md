# 790: after a power cut, an early follower gets a `block` that the node lacks
Status: fixed

**Found by** reading, and shown with [real power cuts](../power-cuts-and-promises.md), before any release.

**How it showed.** A follower had a set early. The cut kept its commit's witness and tore the set. The follower called again and got the `block`, while `fetch` of that block said `not_found`.

**Cause.** A consumer that listed a torn set was let go on, as is right for a subscription, which can only have had it durably. An early range is no such offer.

**Fix.** A follower gets no `block` of a slot with a torn set. It gets `lost`, and the whole block once the set is back. The list of torn sets is saved before any commit vouches for them.

**Script.** `early_block_of_torn_set.py` failed without the fix, also with `last=0`.
