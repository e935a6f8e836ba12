# 3314: a dropped upstream's slot length stays in force

Status: fixed

Found by a model testing the fix of [3308](3308-second-upstream-cannot-mend-length.md).

**Trigger.** An observer's upstream with a wrong slot length is replaced, and the new first one is down. The wrong length stays, though another upstream gives the right one.

**Cause.** Lengths of unknown origin count as the first upstream's, and a later one may only add to those.

**Fix.** A start notes that the stored lengths came from a dropped upstream. Any upstream may then replace them, unless an earlier one has named lengths too. Until one answers, the node has no others to go by.

**Tests.** `dropped_upstreams_lengths_stay.py`, and the unit test of bug 3313.

**Cost.** One write of `upstream-notes` at that start.
