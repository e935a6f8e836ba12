# 138: `keelway slot` says "still open", for good, of a slot that ended in a `gap`

Status: fixed

**Found by** a model testing the operator's tools.

**How it showed.** A slot got its `gap` while the root held it, and then one set of it came.

## Cause

A `gap` is no record of one slot. So the slot's summary had no ending, and came before the stored gap.

## Fix

The first source with an ending counts: the log's records, the stored summary or gap, or the checkpoint's gaps.

## Tests

`a_slot_of_a_gap_is_not_open_because_a_set_of_it_came` failed before the fix.

Scripts that pass on real processes: `slot_calls_gap_open`.

## Cost

None.

## What the fix broke

A model testing it found that `slot` said of a trimmed slot that no block had come, though one had come as `late`. A checkpoint's gaps never lose a slot, so they now count only beside the slot's own records, or if it was never seen. The tester's script passes. The project has no test of it yet.
