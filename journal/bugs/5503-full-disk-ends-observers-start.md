# 5503: a full disk ends an observer's first start

Status: fixed

Found by a model testing the operator's tools.

**How it showed.** An observer with a new folder on a full disk could not write its key. It exited with 2, after which systemd does not start it again.

**Cause.** A start waited for room only if it was the log that lacked it.

**Fix.** It waits whichever write was refused.

**Tests.** `a_disks_fault_is_told_from_the_operators`, and `full_disk_ends_observers_start.py`.
