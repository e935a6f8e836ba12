# 792: a member's torn set is of a version that its peers lack
Status: open

**Found by** [a test of torn sets](../power-cuts-and-promises.md) beside an equivocating leader, before any release.

**How it showed.** The peers and the chain had the leader's other version. The member was not ready for 30 s. If the versions parted at the torn set, its followers lacked the chain's version until the slot expired.

**Cause.** The peer's set conflicts with the torn one, which can't prove that, so the slot is parked. Catching up went on waiting for it, and a follower's search left it to the log.

**Fixed part.** Peers are asked only for a proof of a parked slot, and followers get the other version as a fetched ancestor. `torn_set_of_another_version.py only=follow` passes.

**What is left.** A subscription hears nothing of the other version, and an open slot does not end for it, until the slot leaves the window. The conflict is not reported until then even if sets that are whole could prove it.
If the torn block is complete and the versions part at the torn set, nothing can prove it. The subscription then never gets `conflict` or `late`, and must fetch the parent that the next block names.

**Idea.** Fetch a parked slot's whole block from a peer at once, as for a late block.
