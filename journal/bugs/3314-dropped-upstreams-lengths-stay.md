# 3314: a dropped upstream's slot length stays in force

Status: open

Found by a model testing the fix of [3308](3308-second-upstream-cannot-mend-length.md).

**Trigger.** An observer's upstream with a wrong slot length is replaced, and the new first one is down. The wrong length stays, though another upstream gives the right one.

**Cause, by reading.** Lengths of unknown origin count as the first upstream's, and a later one may only add to those.

**A fix to try.** Let any upstream replace lengths whose noted giver is no longer named.

**Test.** `dropped_upstreams_lengths_stay.py`.
