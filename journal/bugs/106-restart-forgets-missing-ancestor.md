# 106: after a restart, `status` forgets a missing ancestor

Status: fixed

**Found by** a model retesting the known limits.

**How it showed.** A slot was abandoned for a conflict and the chain built on it. `status` named it until the node restarted.

## Cause

A start reads the blocks' links back only from the first missed slot. That meant one that is owed or wants a late block, and a slot with a conflict is neither.

## Fix

Slots that have begun and ended without a block count too.

## Tests

`an_ancestor_that_was_abandoned_for_a_conflict_is_named_across_a_restart` failed before the fix.

Scripts that pass on real processes: `restart_forgets_missing_ancestor`.

## Cost

A start after a conflict reads up to 4,096 slots' links in the background.
