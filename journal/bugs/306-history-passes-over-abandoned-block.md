# 306: history passes over abandoned block

Status: fixed

**Found by** a model checking a record of clients' requests, on real processes of 38d7eb0.

**Trigger.** Only a peer holds a whole block, of a slot that it abandoned for a conflict.

**How it showed.** History passes over the slot.

**Cause.** The node's own History listed each block whose sets are all logged. Peers were given an id only for a block that had been delivered.

**Fix.** Both use `Holdings::whole_id`. Polls are as before, and a survey still takes only the proof of such a slot.

**What that would have broken.** Sets of two versions can fill a slot, and the index can't tell them from a block. Each failed fetch cost the lister 0.1 s of its 20 s, so a leader who spliced 200 slots could have had honest peers count as unreachable. A peer that gave signed sets of the block is therefore not charged. A liar gains nothing by that, since it could already trickle signed sets for 5 s without a charge.
Checking the block before listing it was not built: it reads up to 64 whole blocks for one page.

**Tests.** `peers_are_told_of_a_whole_block_whose_slot_was_abandoned` and `a_peer_whose_sets_of_many_slots_do_not_fit_each_other_still_gives_its_block` failed without the fix. The finder's script passes on real processes.

**Cost.** One vain fetch for each spliced slot in a History call.
