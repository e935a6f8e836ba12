# 2310: one misread makes a start refuse a sound log

Status: fixed

Found by a model testing the log.

**How it showed.** One read of the newest checkpoint, or of `identity`, had a wrong bit. The start exited with 2, after which systemd leaves the node down.

**Cause.** Only the scan of the newest segment read twice.

**Fix.** A record, a first head, `identity` and `torn` are each read again before they are called damaged.

**Tests.** `one_misread_of_any_file_changes_nothing`, and `misread_checkpoint_refuses_start.py`.

**Cost.** A read of a damaged record takes twice as long.
