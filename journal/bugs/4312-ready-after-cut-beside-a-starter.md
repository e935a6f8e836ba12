# 4312: a node that is cut off beside another starter is ready without its window

Status: fixed

Found by a model testing the fix of [3209](3209-ready-behind-a-restarted-source.md).

**Trigger.** Two of five members start together. One is cut off for 42 s while it catches up.

**How it showed.** It was ready just after the heal, with 2 to 4 of 24 blocks.

**Cause.** A peer that is catching up names no block, so it is matched at once. With one peer matched the node never counted as alone, and the withholders' 30 s ran during the cut.

**Fix.** Such a match lasts only until that peer fails. It then counts as a peer that has never answered.

**What would not do.** Never to count such a peer in `is_alone`. When a whole cluster starts, one liar that names a block and goes away would keep all nodes unready.

**Tests.** `a_node_that_is_cut_off_beside_a_starter_is_ready_only_with_its_window`, and `ready_after_cut_beside_a_starter.py`. `a_holder_that_has_died_does_not_keep_two_starters_unready` guards against the rejected rule.

**Cost.** A node whose starting peer fails needs another match, or that peer's return.
