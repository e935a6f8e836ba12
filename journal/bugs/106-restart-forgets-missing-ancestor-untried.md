# 106: a restart makes `status` forget a missing ancestor

Status: open

It was a known limit of 0.5.0, and a model showed it on real nodes.

**Trigger.** The chain builds on a slot that was abandoned for a conflict, and the node restarts.

**How it showed.** `status` no longer names the missing ancestor.

**Cause, by reading.** The start reads back only from a missed slot (node/src/monitor/chain.rs).

**Proposed fix.** Also read back from slots that were closed without a block. Nobody has tried it yet.

**Test.** `restart_forgets_missing_ancestor.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
