# 16: `log verify` calls a healthy running log damaged

Status: open

Found by a model testing the log.

**Trigger.** `log verify` or `slot` runs beside a busy node on a slow drive.

**How it showed.** It calls the log damaged, and advises `log reset`. `log verify` also misses a flipped bit in an index.

**Cause, by reading.** The reader scans the spare and the newest segment whole. If the writer starts the next segment meanwhile, it sees an index beside an unused spare (log/src/recovery.rs). It tries only three times. The missed bit was not traced.

**Proposed fix.** Read the spare's first head again before that verdict, and check each index. Nobody has tried it yet.

**Test.** `verify_calls_running_log_damaged.py`, in testing/known-issues/scripts. CI runs it and expects it to fail. No script shows the flipped bit in an index.
