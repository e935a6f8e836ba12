# 9963: a node says that nobody has a block that it is about to get from validators

Status: fixed

Found by a model that tested `--solana-gossip` against Agave 4.4.0 on loopback.

**How it showed.** While a lone node filled an outage, History and `FetchBlock` gave `not_found` with no unreachable peer for the slots still to come, which means that nobody has them. Seconds later the node had those blocks.

**Cause.** Both ask only Keelway's peers, and counted no other source.

**Fix.** With `solana-gossip`, a denial counts at least one unreachable peer.

**Not chosen.** To do so only during a fill. Validators also have the blocks that a fill leaves, and those from before the log began.

**Test.** `a_node_does_not_say_that_nobody_has_a_block_that_it_has_not_asked_validators_for`.
