# 12204: a block's ids and parent depend on the rules that logged it

Status: fixed

Found by a model testing upgrades from 0.7.0.

**How it showed.** After the upgrade, the clients' `Blocks` gave nothing more. The block that was under way got the wrong parent, and its void bytes passed for real. After a change to Keelway's rules, a fetch denied a block that `Follow` gave.

**Cause.** Only a set that is logged under Solana's rules has its markers in its record. Everything that lacked those fell back to Tower's names, and every read went by the node's present rules.

**Fix.** Where a record lacks the markers, the set's bytes are read: by the sequencer for a slot under way and for a new block's parent, and by `Archive::named` for `Follow`. `Archive::rules_of` reads a slot by Solana's rules if those have judged any of it. A client that was given a parent without an Alpenglow id links its child by `parent_id`. No stored format changed.

**Cost.** `Follow` reads a block twice if it was logged under Keelway's rules, or came late and has no header.

**What is left.** A client that stays connected through the upgrade links the first new block by the node's `parent_id`. If the node was down for over a window, and that block has an `UpdateParent` or chains to an Alpenglow id, the node has closed the parent and can't work that out. The client then waits until its lowest slot passes the parent. This is from reading.

**Tests.** `blocks_that_were_logged_or_begun_under_other_rules_have_their_ids_and_parents` and `a_block_that_solanas_rules_let_in_can_be_fetched_under_keelways` in `crates/node/tests/cluster/solana.rs`.
