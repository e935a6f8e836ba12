# 5506: a full data folder trims a log on another disk

Status: fixed

Found by a model testing the operator's tools.

**How it showed.** `log/` was a mount with 44 MiB free, and another program filled the data folder's disk. The log went from 84 to 60 MiB, and 18 of its 20 oldest blocks were gone.

**Cause.** The writers of summaries, epochs, the takeover and the socket told the log of each refusal. It saw free space, and so took the refusal for a quota.

**Fix.** A refusal counts only if that file is on the log's device.

**Cost.** Subvolumes of one btrfs or ZFS pool are different devices. The log still sees a full pool in its own free space, so an epoch's write waits for it as before. But it no longer trims for a quota that spans both subvolumes and does not show there. We have not tried either file system.

**Tests.** `only_a_refusal_on_the_logs_own_disk_counts`, and `other_full_disk_trims_log.py`.
