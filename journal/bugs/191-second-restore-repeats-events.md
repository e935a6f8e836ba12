# 191: after one rollback, each later restore repeats events

Status: fixed

Found by a model that checked a record of clients' requests against every promise (seed 1115). It is new with the list of logs that a cursor has left.

A node is rolled back to a copy that was made while it ran, and later restored from an ordinary backup. A consumer that stays up gets each `restart`, `drop` and `overload` since the first rollback again, with the same `seq`.

**Cause.** The first rollback leaves an entry for the run that was cut short. At the second, the log does not know the cursor's own run, but it knows that one. Any match meant "all the rest is news", so the filter by time was off.

**Fix.** The rest is news only if the log has the cursor's own run, or all of a log that the consumer left. Otherwise the match gives the place to read from, and the clock filters as for an unknown log.
Dropping the entry would have been simpler, but a copy that has all of that run may still come back.

**Test.** `changed_log::a_second_rollback_repeats_no_restart_of_the_runs_since_the_first` counted 6 restarts for 4 without the fix. The finder's script passes on real processes.
