# 21: after 65,536 holes the node stops looking

Status: open

It was a known limit of 0.5.0, and a model showed it on real nodes.

**Trigger.** The log has over 65,536 holes, and the node restarts.

**How it showed.** An older block that a peer holds never comes as `late`.

**Cause, by reading.** A start restores only the newest 65,536 holes (reassembly/src/sequencer/late.rs).

**Proposed fix.** Read older holes from the log's index, page by page. Nobody has tried it yet.

**Test.** `many_holes_end_search.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
