# 89: new blocks wait behind a consumer's backlog

Status: open

It was a known limit of 0.5.0, and a model showed it on real nodes.

**Trigger.** A node was down for 30 s at full load, and its consumer resumes.

**How it showed.** New blocks reach it up to 10 s late.

**Cause, by reading.** The stream has one order. The node refuses consumers while it logs the outage, and the consumer must read all of that first.

**Proposed fix.** None has been worked out. A second, `live` subscription gets the new blocks at once. Nobody has tried a fix yet.

**Test.** `live_blocks_wait_behind_backlog.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
