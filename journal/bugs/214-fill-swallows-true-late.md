# 214: after a corrected leader, a fill swallows the true block's `late`

Status: fixed

**Found by** a model testing upgrades.

**How it showed.** Under a wrong schedule, a fill got a stranger's block from History. After the correction a plain consumer got `late` for the true block, and the fill's consumer got nothing.

**Cause.** A fill does not report a block whose parent it has given too, so the node took the slot for one without a block, and sent a plain `late`. The fill drops the plain `late` of a slot that it has given, and keeps no ids to compare.

**Fix.** The `late` of a block by another key than the slot's last has `maybe_had` if a fill may have given that slot. A fill passes such an event on. Ids in the fill's cursor would have cost 40 characters a block.

**Test.** `a_fill_that_may_have_had_the_strangers_block_from_history_is_told_so_with_the_true_one`, seen to fail with its planted fault. `fill_keeps_strangers_block.py` passes.

**Cost.** In a slot that two keys have signed, a fill that had only a `gap` leaves the true block to its consumer to fetch.
