# 965: a new member whose RPC is far ahead is ready without its peers' blocks

Status: fixed

It was a lead from two runs, and no release has it.

**Trigger.** A member starts on an empty folder, and its RPC is more than a window ahead from the first reply on.

**How it showed.** The node said at once that it had caught up. Once the RPC was mended, its consumer got a `gap` for the blocks from before the start that had left the window meanwhile: 8 of 8 after 30 slots, and 1 after 10. With a sound RPC it gets them all.

**Cause.** A node is owed what its peers hold of its own window, and that was empty.

**Fix.** If no signatures bear an RPC's tip out, and the partners' newest block lies below the window, they owe the window that ends at that block. One partner alone can't cause that, or a stale peer could have a sound node fetch an old window.

**Tests.** `new_member_with_rpc_ahead.py`, and `a_node_whose_rpc_is_far_ahead_is_owed_its_peers_window_but_not_that_of_one_stale_peer`.
