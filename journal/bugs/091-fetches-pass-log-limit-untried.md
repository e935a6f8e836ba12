# 91: fetches take the folder past `log-limit`

Status: open

It was a known limit of 0.5.0, and a model showed it on real nodes.

**Trigger.** Large blocks are fetched from peers while the log is full.

**How it showed.** The folder passes `log-limit`. Status can also name a trimmed event as the oldest kept.

**Cause, by reading.** A fetch's temporary file is not counted in the limit. Status refreshes the oldest `seq` only every 10 s (node/src/monitor/summary.rs).

**Proposed fix.** Charge fetches to the limit, and read the oldest `seq` when asked. Nobody has tried it yet.

**Test.** `fetches_pass_log_limit.py`, `status_of_full_log.py`, in testing/known-issues/scripts. CI runs them and expects them to fail.
