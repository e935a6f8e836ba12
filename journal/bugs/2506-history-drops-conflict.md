# 2506: History drops a block's proof of equivocation

Status: fixed

Found by a model testing a cluster against its clients' records, at 6c29d806.

**Trigger.** History finds a conflicted block's parent and grandparent only through their children.

**How it showed.** The block came without its `conflict`.

**Cause.** A slot's proof is given once, and was attached when a block was fetched. Only one block can wait for its parent, so the parent pushed the child out, and the proof went with it.

**Fix.** The proof is attached when the block is given, as it already was along a chain. That costs nothing.

**Tests.** `a_block_keeps_its_conflict_while_a_history_looks_for_two_of_its_ancestors`, and `history_drops_conflict.py`.
