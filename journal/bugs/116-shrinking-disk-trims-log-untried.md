# 116: a shrinking disk trims the log under its floor

Status: open

Suspected from reading, and shown by a model on real nodes.

**Trigger.** The disk's reported size shrinks, as on a crowded ZFS pool, and the node restarts.

**How it showed.** The log is trimmed far under its floor.

**Cause, by reading.** The limit is 7/8 of today's size, and the floor does not bind it (node/src/node.rs).

**Proposed fix.** Never let the disk's size take the limit under the stored floor. Nobody has tried it yet.

**Test.** `shrinking_disk_trims_log.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
