# 13608: `Produce` offers a second root in a slot that the log has trimmed

Status: fixed

Found by a model testing the fix of bug 12108, which had missed it.

**How it showed.** A host began a block at one node and finished it at another. The first node logged the block, and its small log trimmed that slot inside the window. A call there with another second batch got a root for it.

**Cause.** A closed slot counted as having had only its first set.

**Fix.** It counts as having had every set. That costs nothing, since a closed slot takes no fragment anyway.

**Test.** `a_closed_slot_may_have_had_any_set`.
