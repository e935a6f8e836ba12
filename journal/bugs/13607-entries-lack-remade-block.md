# 13607: entries lack a remade block if the discarded one had lost its first set

Status: open

Found by a model testing the fix of 12202, of which it is a remainder.

**How it shows.** A client of entries gets the remade block's header, and none of its other batches. Followers get the block.

**Cause,** from reading. The new header joins the discarded sets (13303), and the break ends the slot's entries. A slot begins anew only if its first version had no header.
