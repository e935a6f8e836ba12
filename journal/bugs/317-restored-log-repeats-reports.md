# 317: a restored log repeats a `restart` as news

Status: fixed

**Found by** a model checking a record of clients' requests.

**How it showed.** A consumer resumed on a restored log, left before it had read the old part again, and came back. It got a `restart` a second time, without `maybe_had`.

**Cause.** The cursor knew that it was reading a possible copy only while it stayed there. A place in the shared part also passes for a place in the original, or in any other copy.

**Fix.** A repeat has the time that it had before, whatever the clocks say. So the cursor keeps the time of its newest event from when it came to a possible copy, and a report that is no later has `maybe_had`.
The run that is going is in no copy, so it is exempt. And a cursor counts as another log's if the consumer had read this one further, so the original goes on from where it was left.

Keeping the backlog with each log that was left would have mended only the return, and not the move to a second copy.

**Test.** `a_restart_says_that_it_may_be_a_repeat_after_a_short_stay_on_an_older_copy_of_its_log`, seen to fail before the fix. `restored_log_repeats_reports.py` passes on real processes.

**Cost.** 12 characters in the cursor of a consumer that has changed logs.
