# 5505: a failed sync during a start exits with 2

Status: fixed

Found by a model testing the operator's tools.

**How it showed.** A failed sync stops a running node with 1, and systemd starts it a second later. If the fault lasted that long, the start exited with 2, and the node stayed down after the disk was well again.

**Cause.** Every error of a start counted as bad input, unless it was known to be worth a wait.

**Fix.** A start exits with 1 if the system blames the device or a network file system, or if a sync finds no room. Permissions, a read-only mount, wrong paths and damage still give 2, since they need the operator.

**Cost.** On a dead disk, systemd goes on starting the node.

**Tests.** `a_disks_fault_is_told_from_the_operators`, and `failed_sync_at_start_exits_2.py`. systemd itself was not run.
