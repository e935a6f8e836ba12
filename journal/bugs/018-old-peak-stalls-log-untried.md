# 18: a stale peak stalls a log that fills its disk

Status: open

Found by a model testing the log.

**Trigger.** `log-limit` is lowered to under 512 MiB, others take the room, and it is raised again.

**How it showed.** Logging waits on a full disk for good, and the log does not trim.

**Cause, by reading.** A lowered peak is saved only if it is over 512 MiB (log/src/room.rs), so the old floor comes back above all the room that there is.

**Proposed fix.** Always save a lowered peak, and at a start cap the floor by what the log holds. Nobody has tried it yet.

**Test.** `old_peak_stalls_log.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
