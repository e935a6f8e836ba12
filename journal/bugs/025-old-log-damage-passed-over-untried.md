# 25: the first start on an old log passes over damage

Status: open

It was a known limit of 0.5.0, and a model showed it on real nodes.

**Trigger.** A log of 0.3.0 has an overwritten segment, and the node is upgraded.

**How it showed.** Neither the start nor `status` names the damage.

**Cause, by reading.** The first start reads that segment, and drops its error (ledger/src/ledger.rs).

**Proposed fix.** Warn, and show it in `status`. Nobody has tried it yet.

**Test.** `old_log_damage_passed_over.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
