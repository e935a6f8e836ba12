# 11034: validators are never asked for an ended slot, or for a block by id

Status: fixed

Found by a model that held the docs against the contract.

**Cause.** Validators' answers went through the packet path, which takes nothing of a closed slot and only one version of any.

**Fix.** The node [downloads whole blocks](../whole-blocks-from-validators.md): for each slot that wants a late block, and for a fetch or a follower that no peer could help.

**Cost.** Up to 200 requests a second while the log has ended slots, most of which were skipped. A fetch of a block that nobody has takes about half a second longer.

**Tests.** `a_slot_that_has_ended_is_still_asked_for_and_comes_late` and `a_follower_gets_a_block_that_the_log_cannot_take_from_validators` in `crates/keelway/tests/epochs/gossip.rs`.
