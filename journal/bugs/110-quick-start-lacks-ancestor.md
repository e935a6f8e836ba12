# 110: the quick start ends in `FAIL` if the next epoch is added late

Status: fixed

**Found by** a model testing the operator's tools.

**How it showed.** Once the schedule had run out and been extended, `status` named a missing ancestor.

## Cause

After each refusal the stand-in leader began anew, with a parent that it had never made.

## Fix

It keeps its last block across tries, and takes a block for its parent only once the node has taken it.

## Tests

`the_stand_in_builds_on_its_last_block_after_a_refusal` failed before the fix.

Scripts that pass on real processes: `quick_start_lacks_ancestor`.

## Cost

None.
