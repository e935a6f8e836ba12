# 9410: under Solana's rules, a late block can be a splice of two versions

Status: fixed

Found by a model that read the code. No release had it.

**Trigger.** A leader signs two sound chains, a0 a1 a2 and b0 b1 b2. A node seeks the late block whose id is a2's root, and a peer answers a2 b1 b0. The node logged those bytes under that id. It also took no liar: a log that held b0 and a1 of the expired slot gave both once a peer had given a2.

**Cause.** A draft for the log trusted any peer to cross a break in the chain, and every draft trusted whatever sets the node's own log held.

**Fix.** A set that no trusted root names is a guess, and only an Alpenglow id proves a guess. A block that is sought by its last root takes no guess, so a lie in its middle can't lead the fetch away from honest holders either. The one exception is a whole block in the node's own log that has that id.

**Cost.** A block with a real break could not come late. That was [bug 9760](9760-broken-block-never-comes-late.md).

**Test.** `neither_a_peer_nor_the_log_splices_another_version_into_a_late_block` in `crates/entrance/tests/entrance.rs`.
