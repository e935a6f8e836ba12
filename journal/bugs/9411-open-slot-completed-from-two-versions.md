# 9411: under Solana's rules, an open slot can be completed from two versions

Status: open

Found by a model that recorded a cluster with `--rpc` under faults, and by another that read the fix of bug 9410.

**How it shows.** A leader signs two versions of a block without an Alpenglow header. A node gets the first sets of one and the last set of the other, and never two roots for one set.
It reports a tolerated `chain` conflict, and gives a `block` under the second version's `id`. So two nodes gave different bytes for one slot and id. A peer that fetched that id was told that nobody has it, and a follower never got that ancestor.
With `--rules keelway` the slot is abandoned.

**Cause.** The contract says that a break in a slot's chained roots abandons nothing, since Solana can make such a block final. The last root then no longer names the bytes. Alpenglow's id does, but a Tower block has none.

**Fixes left to try.** Abandon a broken block that has no header, which needs a change of the contract. Or give such a block an id that covers all of its sets, and let the version with the unbroken chain come as another block.
