# 140: an outage of over half the log is left to History

Status: open

It was a known limit of 0.5.0, and a model showed it on real nodes.

**Trigger.** A node misses more than half of its log's worth of blocks.

**How it showed.** The rest end in a `gap` with no `late`, though its consumer keeps up. History gives them.

**Cause, by reading.** An outage has one budget of half the log, which is never renewed (repair/src/budget.rs). The contract allows this, since the limit keeps a fill from trimming what is unread.

**Proposed fix.** Give those slots a new budget once consumers have read the first. Nobody has tried it yet.

**Test.** `half_log_ends_outage_fill.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
