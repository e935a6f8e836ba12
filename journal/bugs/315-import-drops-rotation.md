# 315: import drops rotation

Status: fixed

**Found by** a model testing upgrades and the operator's tools, on real processes of 38d7eb0.

**Trigger.** `peers import --update` has the `--from-slot` of a planned key rotation.

**How it shows.** The rotation is deleted without a word.

## The tester's record

moving.md says to plan a rotation at "an epoch's first" slot; joining.md says to import at that same slot each epoch. While validators.json still has the old identity, the import removes the
NEW line and OLD's `none@`, exits 0 and says nothing (later changes get "kept a change"). The rotating node's `set-identity` is then refused, or peers that imported refuse its new key.
- Cause: commands/peers/mod.rs `with_stakes` keeps only changes with `from_slot > from_slot`; the "Imported at slots" comment could tell a planned change at that slot.

## Fix

A rotation is a line that begins where another ends, with that one's address or else its stake. If the stakes name the old key and not the new one, the new key gets the stake, and the import says so.
The same mistake undid a rotation planned for the epoch before `--from-slot`, which is when the stakes are taken, so those count too. Any other planned change at `--from-slot` is still replaced, and now named.

An import makes such pairs too, and importing again must be able to undo those. The comment with the imports' slots can't tell them apart after the first import, so a second comment names their new keys.

## Tests

`an_update_keeps_a_planned_rotation_that_its_stakes_do_not_know_of` failed before the fix. `importing_again_undoes_a_change_of_identity_that_an_import_made` guards the other side. The script `import_drops_rotation` passes.

## Cost

In a list without the second comment, a change of identity that an import made counts as planned.
