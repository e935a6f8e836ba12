# 13308: thousands of gaps in doubt hold up a subscriber

Status: fixed

Found by a model testing the fix of [bug 12103](12103-long-outage-of-a-seat-loses-gaps.md), which caused it. No release has it.

**Trigger.** One seat's outage outlasts the log by well over 65,535 slots, so that the log has thousands of gaps among the holes that it may have filled.

**How it showed.** A subscriber got 2,631 gaps with `maybe_had` and not one, and its live blocks came 17 s late.

**Cause.** The doubt was cut into pieces at each hole that the cursor or the log still knew, and each piece cost a reading of the log's newest segment.

**Fix.** The subscription gives one gap for the whole stretch, and passes over the log's own gaps within it.

**Test.** `an_outage_that_outlasts_what_the_log_remembers_is_named_in_doubt` now counts the gaps, and got 1,906 before.

**Cost.** A consumer that resumes among those gaps gets the wide one again.
