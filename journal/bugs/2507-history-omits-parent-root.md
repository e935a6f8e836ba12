# 2507: History never gives a `parent_root` conflict

Status: fixed

Found by a model testing a cluster against its clients' records, at 6c29d806.

**Trigger.** The log has a `parent_root` conflict.

**How it showed.** History gave that block without it, also along a chain.

**Cause.** A listing had only the kinds of conflict that abandon a slot.

**Fix.** It has every kind. A block has room for one conflict, so one that abandons the slot goes first, whichever source has it. Peers already sent the bit, so the protocol is the same.

**Cost.** Such a conflict has `maybe_had` set. The fills of released clients remember only those of their stream's conflicts that end a slot, so they would otherwise repeat it unmarked.

**Tests.** `a_history_gives_a_parent_root_conflict_from_the_log_or_a_peer`, and `history_omits_parent_root.py`.
