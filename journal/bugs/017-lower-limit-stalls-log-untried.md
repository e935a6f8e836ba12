# 17: lowering `log-limit` stalls logging

Status: open

Found by a model testing the log.

**Trigger.** A restart with a much lower `log-limit`, under load.

**How it showed.** Blocks come seconds late, or are lost, while old files are removed.

**Cause, by reading.** With no spare file ready, the writer runs every queued removal before the one that would give it a file (log/src/keeper.rs).

**Proposed fix.** Make the next file without draining the queue, or reuse the next that is due to go. Nobody has tried it yet.

**Test.** `lower_limit_stalls_log.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
