# 13302: a node that misses the remade slots keeps the discarded blocks

Status: fixed

Found by a model testing the first fix of 12202.

**Cause.** The node looked for a slot's new version only after a shred of it had come, and remembered that only in memory.

**Fix.** It looks for the ancestor that the chain names, which the log shows after any restart.

**Test.** `a_slot_that_is_made_again_under_alpenglow_gets_that_block_and_no_conflict` in `crates/keelway/tests/epochs/gossip.rs`.
