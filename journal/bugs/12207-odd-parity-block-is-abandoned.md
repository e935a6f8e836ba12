# 12207: a final block with odd parity is abandoned

Status: open

Found by a model testing the node beside Agave 4.4.0, which made three of three such blocks final.

**How it shows.** A modified leader signs sound data, and under the same root parity that is not that data's. Agave checks parity only when it has to recover, so it takes the block. The node reports `bad_set` and abandons the slot, or with data alone never completes the set.

**Cause.** A set is logged and passed to peers as its data, from which the parity and the root are worked out again. Such a set's data does not give its root.

**What is fixed.** With `solana-gossip`, a follower or a fetch gets the block [from validators](../whole-blocks-from-validators.md), each data shred checked by its own proof. It is not logged. `a_follower_gets_a_block_that_the_log_cannot_take_from_validators` tests that.

**What is left.** `Subscribe`, entries, peers and a node with only a feed don't get the block. The set's stored form would have to carry the tree's node over its parity, which is a new log format and a new answer between peers, and relay and repair would have to do without that set's parity. That was not tried.

**Test.** `odd_parity_block_is_abandoned.py`.
