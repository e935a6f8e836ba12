# 13307: a finalized hole fails `status` for a follower that has that block

Status: fixed

Found by a model testing the fix of 12208 with a follower that failed over. No release had it.

**Cause.** Any hole above a follower's lowest slot counted as needed.

**Fix.** Below the RPC's finalized slot, a hole counts only from a slot that a follower has been told is `missing`, while it lacks an ancestor.

**Test.** `the_finalized_slot_hides_no_hole_that_a_follower_needs` in `crates/keelway/tests/epochs/rpc.rs`.
