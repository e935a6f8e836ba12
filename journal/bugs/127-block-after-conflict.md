# 127: a consumer gets a slot's ranges and `block` after that slot's `conflict`

Status: fixed

**Found by** a model testing the clients.

**How it showed.** A consumer saved the cursor of an open slot's `conflict`, and resumed on a node that had one version. It got the rest of that block. A fill gave the block of a slot that had expired and then had a conflict.

**Cause.** The cursor relied on the log's next event to end the slot. The fill ignored conflicts.

**Fix.** A slot that has a conflict from an earlier log, and no ending, is abandoned for `conflict` with `seq` 0. The cursor already held what that needs. A fill stops looking for such a slot, but
finishes a block that it is already fetching, since its ranges could not be ended a second time. `parent_root` abandons nothing in either.

**Tests.** `a_slot_whose_conflict_was_the_last_event_is_abandoned_on_a_log_that_has_one_version` and `a_slot_is_not_filled_after_its_conflict`. Each was seen to fail with its fix taken out.
The audit now accepts that ending with `seq` 0, after a change of log only.

**Script.** block_after_conflict passes with `how=failover` and `how=fill`.

**Cost.** None.

## What the fix missed

A model testing the fix resumed on a log that began after the slot. The slot ended as `lost`, and a fill then gave its block, because a subscription told of its losses before it ended the slots with a conflict.
It now ends those first. `a_slot_whose_conflict_was_the_last_event_is_not_lost_on_a_log_that_began_after_it` failed before that.
