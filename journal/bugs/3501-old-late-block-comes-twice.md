# 3501: a late block from before a live start comes again on another log

Status: fixed

Found by a model checking a record of clients' requests.

**How it showed.** A live subscriber got a `gap` and `late` for a slot below its start. It moved to a node that had logged that block late too, and got both again, without `maybe_had`.

**Cause.** The new log had a higher slot from before the start that the first log never saw. The cursor ended that one in silence, and marked every lower slot as "ended before the start, and named by no event". That erased what the consumer had been told.

**Fix.** Only the slots that have not ended for the consumer are marked.

**Cost.** Each slot that was told splits a run of that list, as it did before the move.

**Tests.** `a_late_block_from_before_a_live_start_comes_once_though_the_next_log_knows_more_of_that_time`, and `old_late_block_comes_twice.py`.
