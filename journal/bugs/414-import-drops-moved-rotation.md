# 414: an import drops the planned rotation of a validator that has moved

Status: open

**Found by** a model testing the newest fixes. It is what is left of [315](315-import-drops-rotation.md). Older builds have it too.

**Trigger.** A key rotation is planned. The validator's stake has changed, and gossip has it at a new address, as after a failover. Two imports follow: for the same slot, or for the rotation's epoch and the next.

**How it shows.** The second import removes or ends the new key's line without a word.

**Cause, from reading.** The first import gives the new address only to the old key's line. Then neither address nor stake pairs the two lines.

**Proposed fix.** Let `set_addresses` move both lines of a rotation, or record planned pairs in the list's comment. No fix has been tried yet.

**Test.** CI runs `import_drops_moved_rotation.py` and expects it to fail.
