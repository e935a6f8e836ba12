# 9411: under Solana's rules, an open slot can be completed from two versions

Status: fixed

Found by a model that recorded a cluster with `--rpc` under faults, and by another that read the fix of bug 9410.

**How it shows.** A leader signs two versions of a block without an Alpenglow header. A node gets the first sets of one and the last set of the other, and never two roots for one set.
It reports a tolerated `chain` conflict, and gives a `block` under the second version's `id`. So two nodes gave different bytes for one slot and id. A peer that fetched that id was told that nobody has it, and a follower never got that ancestor.
With `--rules keelway` the slot is abandoned.

**Cause.** The contract says that a break in a slot's chained roots abandons nothing, since Solana can make such a block final. The last root then no longer names the bytes. Alpenglow's id does, but a Tower block has none.

**Fix.** From a break on, a range's `root` is a hash of all roots so far, and the last is the block's `id`. The last set's own root names only the unbroken version. [Solana's rules](../solana-rules.md#one-id-for-each-string-of-bytes) has the options.

**Tests.** `broken_chain_shares_an_id.py`, `crates/node/tests/cluster/breaks.rs`, and `a_broken_block_has_one_id_however_its_sets_came`.
