# 22: a durable event is held back on a full disk

Status: open

Found by a model that followed up leads from reading the code.

**Trigger.** A slow disk fills while two commits overlap. It is rare.

**How it showed.** A connected consumer lacks a durable event until there is room.

**Cause, by reading.** Probably, the later commit's error skips the announcement of the earlier one (`write_all` in ledger/src/commit.rs).

**Proposed fix.** Announce what is durable before returning the error. Nobody has tried it yet.

**Test.** `durable_events_held_on_full_disk.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
