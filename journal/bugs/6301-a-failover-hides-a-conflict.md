# 6301: a failover hides a conflict from a subscriber

Status: fixed

A model that checked clients' records under random faults found it.

**How it showed.** A subscriber had a block from a node that was cut off. A peer logged that slot's equivocation, and restarted. The subscriber got the conflicts of 32 later slots, and then moved to that peer. It never got the first conflict, in 3 of 3 runs.

**Cause.** A cursor remembers the conflicts of 32 slots. For a lower slot, a conflict from a new log's earlier runs was left out if it was older than the consumer's last event. That holds only if the new log is a copy of the last.

**Fix.** Only `restart`, `drop` and `overload` are left out in that way. Such a conflict comes, with `maybe_had`.

**Cost.** After a move or a restore, a subscriber that has had the conflicts of over 32 slots gets the older ones again, with `maybe_had`. That was already so for those of the node's present run.

**Test.** `failover_hides_conflict.py`, and `an_earlier_runs_conflict_comes_though_it_is_older_than_all_that_the_cursor_remembers`.
