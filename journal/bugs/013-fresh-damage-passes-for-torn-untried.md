# 13: damage in the newest commit passes for a torn tail

Status: open

It was a known limit of 0.5.0, and a model showed it on real nodes.

**Trigger.** The node is killed within 1 s of a delivery, and that last commit is then damaged.

**How it showed.** The delivered block is gone with no warning, and its `seq` is used again.

**Cause, by reading.** Only a later commit shows that one was durable (log/src/recovery.rs), so a torn commit and a damaged one leave the same bytes.

**Proposed fix.** A second write before each delivery, at the cost of a second sync. Sealing sooner only narrows the gap. Nobody has tried it yet.

**Test.** `fresh_damage_passes_for_torn.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
