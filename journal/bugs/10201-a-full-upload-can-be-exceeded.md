# 10201: a node whose duty fills its upload sends more than that

Status: open

Found by a model comparing [the upload's budget](../one-upload-budget.md) with the contract, which says that all that a node sends fits in its upload. It has not been measured.

**Trigger.** Duty leaves less than a fifth of the upload while peers ask for repair or transfers, or the new fragments for spares and `forward-to` are more than what is left.

**How it shows.** Repair and transfers each still get about a tenth, and those fragments never wait. Duty does not make room for them, so on a link that is no faster than `upload` they can delay it.

**Why it stays.** Without that tenth, a block that only this node holds could not be had while its duty lasts. Spares and `forward-to` may have no repair at all.

**A fix to try.** Count them against duty, so that the leader sees this relay's echoes come late and gives it less.
