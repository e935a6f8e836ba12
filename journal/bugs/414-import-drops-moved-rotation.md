# 414: an import drops the planned rotation of a validator that has moved

Status: fixed

**Found by** a model testing the newest fixes. It is what is left of [315](315-import-drops-rotation.md). Older builds have it too.

**Trigger.** A key rotation is planned. The validator's stake has changed, and gossip has it at a new address, as after a failover. Two imports follow: for the same slot, or for the rotation's epoch and the next.

**How it shows.** The second import removes or ends the new key's line without a word.

**Cause, from reading.** The first import gives the new address only to the old key's line. Then neither address nor stake pairs the two lines.

**Fix.** The import records each planned pair in a comment, which pairs the lines from then on. A new key that shared the old one's address also moves with it.

**Not enough.** Moving both lines alone. A pair with two addresses, or with none, is paired only by its stake, so the first import that changed the stake split it without any move.

**Tests.** `a_planned_rotation_outlasts_imports_that_change_its_stake_and_address` failed before the fix. The script `import_drops_moved_rotation.py` passes in both its cases.
