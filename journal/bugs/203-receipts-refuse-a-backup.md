# 203: receipts make a node refuse a sound backup
Status: fixed

**Found by** a model testing the fix of [bug 13](013-fresh-damage-passes-for-torn.md), which caused it.

**How it showed.** A `tar` of a running node's wrapped log was refused as damaged, in 9 of 12 copies. So was a stopped 0.5.0's backup that was unpacked over the folder after a short run of the new version.

**Cause.** The receipts were newer than the segment, and one named the place where that ended. Only a file that was too short counted as rolled back, and a reused file never is.

**Fix.** A receipt names its commit's file by inode and time of birth, and holds for no other. Receipts also count for nothing while `identity` has an earlier format.

| Option | Verdict |
| --- | --- |
| Call it damage only if a trace of the commit is left | A small commit is one block, so the loss of that block would pass for a rollback. |
| Tie the receipts to the folder | An old backup has no `receipts`, so the folder's own stay. |
| Tie each receipt to its segment's file | Chosen. |

**Test.** `a_commit_that_left_no_trace_is_damage_only_in_the_file_that_it_went_to`. I saw it fail without the fix. The rule for an earlier format has no test.

**Scripts.** `live_copy_refused.py` and `restore_over_folder.py` pass.

**Cost.** In a copy of a crashed node's folder, damage to the last commits passes for a torn tail, as it did before receipts. That became [bug 503](503-receipts-tied-to-the-inode.md). A copy that was taken from a running node and is written back into the very same files can still be refused, until `log/receipts` is deleted.
