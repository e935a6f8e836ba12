# 12208: the RPC's root hides a hole that stops a follower

Status: fixed

Found by a model testing the node. It had hidden three other bugs from `status`.

**Cause.** A hole at or below the root did not count, and without a host the root is the RPC's finalized slot, which says nothing of what a consumer has.

**Fix.** Without a host's root, a hole counts from the lowest slot that a connected follower has been told is `missing`.

**Test.** `the_finalized_slot_hides_no_hole_that_a_follower_needs` in `crates/keelway/tests/epochs/rpc.rs`.
