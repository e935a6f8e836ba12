# 134: `peers import --update` rewrites the stakes in force, and drops a current member

Status: fixed

**Found by** a model testing the operator's tools.

**How it showed.** With three key rotations still to come, an update dropped the stakes in force and a member's line. It also dropped every change after `--from-slot`.

## Cause

It kept the last three slots at which any stake changes, taking each for an epoch, and nothing later.

## Fix

It keeps all changes within three epochs of 432,000 slots before `--from-slot`, and all after it. On a chain with short epochs the oldest go only when the list's 16 slots are full. Refusing then was suggested, and would stop such a chain's imports after 16 epochs.

## Tests

`an_update_keeps_the_changes_that_are_still_to_come` failed before the fix. `each_epoch_is_added_at_its_slot_and_old_ones_go` expected four epochs of 1,000 slots to be kept. It now expects four real ones, or 16 short ones.

Scripts that pass on real processes: `slips` with `how=import` and `how=later`.

## Cost

None.
