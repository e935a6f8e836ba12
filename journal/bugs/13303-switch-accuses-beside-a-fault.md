# 13303: the switch still accuses honest leaders if a set was lost or came late

Status: fixed

Found by a model testing the first fix of 12202.

**Cause.** A conflict was held back only if the slot's logged first set had no header. That set may be lost, or the new version may have come first.

**Fix.** It goes by where the slot lies in the chain, whichever version the node has.

**Test.** `a_feed_alone_gives_the_block_that_the_switch_makes_again_and_accuses_nobody` in `crates/node/tests/cluster/solana.rs`.
