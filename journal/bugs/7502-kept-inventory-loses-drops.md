# 7502: a follower that goes on from an inventory loses `drop` and `overload`

Status: fixed

Suspected by a model that tested embedding, and then shown by a test.

**How it showed.** A node dropped a set between two calls. The second, made from the first one's inventory, gave no `drop`.

**Cause.** The fix of bug 4803 kept `read_to` inside the Rust follower. Its inventory lacked it, and the embedding guide and example never passed it on.

**Fix.** `Inventory::note_read_to` keeps it. The client, the guide and the example call that.

**Cost.** Two inventories with the same blocks are unequal if their marks differ.

**Test.** `a_kept_inventory_gets_the_drops_between_two_calls`.
