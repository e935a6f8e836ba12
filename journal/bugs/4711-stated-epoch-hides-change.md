# 4711: an upstream's change of slot length stays hidden after the host's epoch

Status: fixed

Found by a model testing the fix of [4707](4707-upstream-outranks-set-epoch.md), which caused it.

**How it showed.** An observer's host stated 400 ms in one epoch, within which the upstream went to 200 ms. The observer still had 400 ms after that epoch, and after a restart.

**Cause.** `Epochs::overrule` dropped the upstream's change, and nothing ended the host's length.

**Fix.** Such a change counts from the first slot after the epoch. One at the epoch's first slot is still dropped, since the host has contradicted that very change. If the host states a length in the next epoch too, that one wins.

**Cost.** None beyond that of 4707: within the epoch, the host's length holds.

**Tests.** `stated_epoch_hides_change.py`.
