# 34: an ancestor under a long fork gets no event

Status: open

It was a known limit of 0.5.0, and a model showed it on real nodes.

**Trigger.** The node misses a block and its child, with a fork of 32 or more slots in a row between them.

**How it showed.** The older of the two gets no event.

**Cause, by reading.** A run of 32 seen slots is taken as proof that no unknown ancestor lies under it.

**Proposed fix.** None has been worked out. It would have to keep the holes under such a run owed while a missed block above may name them. Nobody has tried a fix yet.

**Test.** `ancestor_under_long_fork.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
