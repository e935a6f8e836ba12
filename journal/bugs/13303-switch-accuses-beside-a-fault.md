# 13303: the switch still accuses honest leaders if a set was lost or came late

Status: open

Found by a model testing the first fix of 12202.

**Cause.** A conflict was held back only if the slot's logged first set had no header. That set may be lost, or the new version may have come first.

**Fix.** It goes by where the slot lies in the chain, whichever version the node has.

**What is left.** If the node has only later sets of the discarded block, the new block's header joins them. It reports a tolerated `chain` conflict against the honest leader, and may deliver that mix under an id that no child names, before the final block replaces it. Holding such a break back was tried, and caused 13602 and 13605. `switch_mixes_with_headless_tower_block.py` shows it.

**Test.** `a_feed_alone_gives_the_block_that_the_switch_makes_again_and_accuses_nobody` in `crates/node/tests/cluster/solana.rs`.
