# 3029: a failed write of a torn set only warns

Status: fixed

Found by a model testing disk faults.

**How it showed.** The durable write of a set that had come back failed with `EIO`, and the node ran on. That write also covers blocks that the set shares with delivered records.

**Cause.** The ledger took every error of a write-back for a warning.

**Fix.** With [bug 2304](2304-failed-write-back.md), the log keeps a failed write or sync as its final error, so the node stops with exit 1.

**Tests.** `a_sync_that_fails_as_a_blob_is_restored_is_final`, `a_sync_that_fails_in_a_write_back_ends_the_ledger`, and `failed_write_back_only_warns.py`.
