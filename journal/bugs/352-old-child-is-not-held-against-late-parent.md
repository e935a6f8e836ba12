# 352: a child that 0.2.0 or 0.3.0 logged is not held against its late parent

Status: fixed

**Found by** a model testing upgrades.

**How it showed.** An old release had logged a block that named a false id for a missing parent. After the upgrade that parent came as `late`, and no `parent_root` was reported.

**Cause.** The checkpoints of those releases list no first sets that wait for a parent. The start reads their segments for the slots that lack a block, but took no links from them.

**Fix.** The same reading keeps each first set whose parent's block it does not meet. If that parent has come meanwhile, the check is made from the log.

**Test.** `a_child_in_a_released_versions_log_is_held_against_a_parent_that_comes_late`, seen to fail before the fix. No test covers a parent that comes before the old segment has been read.
`upgrade_then_late.py` passes on real processes with both releases.

**Cost.** None after that one reading.
