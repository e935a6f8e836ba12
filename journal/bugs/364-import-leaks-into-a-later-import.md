# 364: an import for an earlier slot changes the stakes of a later import

Status: fixed

**Found by** a model testing the operator's tools.

**How it showed.** The next epoch was imported, and then this epoch again. Members whose stake had been equal in both, and new members, had this epoch's stake in the next. Its fingerprint changed.

## Cause

An update kept later changes, and a list does not show a stake that an import left as it was.

## Fix

Each member keeps its stake, or its absence, at the slot of each later import. The list's comment also names a last import that changed nothing.

## Tests

`an_import_for_an_earlier_epoch_leaves_the_stakes_of_a_later_import` failed before the fix. The script `import_order` passes.

## Cost

None.
