# 283: `peers import --update` in mid-epoch drops the next epoch's import

Status: fixed

**Found by** a model reading the fix of [bug 182](182-import-keeps-a-mistaken-change.md), which brought it.

**How it showed.** After an import at slot 1,296,000, one at slot 1,000,000 removed it. The node would then have had other stakes than its peers for a whole epoch.

**Cause.** An import replaced all that followed it within 432,000 slots, which reaches into the next epoch unless its slot is an epoch's first.

**Fix.** It replaces only those of its own epoch.

**Test.** `an_update_replaces_an_import_whose_slot_was_too_high_and_keeps_a_planned_change` runs the command, has that case now, and failed before the fix.

**Cost.** Epochs are taken to start at multiples of 432,000. On a chain where they don't, an import may keep a mistaken one or replace a true one, and names either.
