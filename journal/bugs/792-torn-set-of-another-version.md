# 792: a member's torn set is of a version that its peers lack
Status: fixed

**Found by** [a test of torn sets](../power-cuts-and-promises.md) beside an equivocating leader, before any release.

**How it showed.** The peers and the chain had the leader's other version. The member was not ready for 30 s. If the versions parted at the torn set, its followers lacked the chain's version until the slot expired.

**Cause.** The peer's set conflicts with the torn one, which can't prove that, so the slot is parked. Catching up went on waiting for it, and a follower's search left it to the log.

**First fix.** Peers were asked only for a proof of a parked slot, and followers got the other version as a fetched ancestor. A subscription still heard nothing until the slot left the window.
If the torn block was complete and the versions parted at the torn set, it never did, since nothing can prove that conflict.

**Fix.** A parked slot's whole block is fetched at once. It restores the set, or a whole set proves the conflict, or it replaces the torn version and comes as `late`.
A block that replaces a complete one follows a `NewLeader` record, which readers already knew as the start of another version. So the log's format is unchanged.

**Three more of its kind,** which replacing a complete block would have brought:

- The torn block's own `block` event would have become a `late` for a block that nobody can fetch. The archive now says which version a slot with a torn set has.
- A `late` that was put off for a torn set never came if the log itself had ended the slot. The script showed this in four of twelve variants. A stale archive was the first guess, and wrong.
- A set is given up just before the commit that replaces it. A start now wants it again if that commit was lost. This was found by reading.

**Not chosen.** Witnesses could keep two fragments of each set, so that a torn set still proves its claim. That adds 2.4 KB to each set's commit, and a witness would hold 12 sets in place of 90.

**Script.** `torn_set_of_another_version.py` passes in all twelve variants of `sets`, `shared` and `old`.
