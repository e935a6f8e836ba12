# 12504: the parent that the node picks for a first block gets its leader accused

Status: fixed

Found by a model testing the clients.

**Trigger.** One key makes two blocks without a parent, side by side or the higher slot first.

**How it showed.** The higher one named the other's slot by an id of zeros, and every node reported `parent_root` with a proof.

**Cause.** The node named the key's previous slot without asking whether that was begun, and would lead it later too.

**Fix.** It names the key's last slot that is not begun, and notes that slot as begun together with the block's own. So it never gets a block from this node.

**Not chosen.** Letting an id of zeros accuse nobody, since the contract makes no such exception.

**Test.** `a_first_block_names_no_slot_that_has_or_can_get_a_block`.

**Cost.** A host that leads the named slot afterwards gets `already_begun`.
