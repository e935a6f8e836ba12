# 641: the first status of a run names event 0 as the oldest

Status: fixed

**Found by** a model that checked a record of clients' calls under faults, in one answer just after a restart.

**Cause.** `oldest_seq` began at 0, and was looked up by a job in the pool while the node already answered.

**Fix.** The start reads it from the oldest checkpoint.

**Test.** `the_first_status_of_a_run_names_the_oldest_event` failed without the fix.

**Cost.** A start reads one more checkpoint.
