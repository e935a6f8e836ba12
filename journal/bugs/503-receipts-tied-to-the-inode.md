# 503: in a moved folder, damage to a delivered commit passes for a torn tail
Status: fixed

**Found by** a model testing 0.6.0. It is the stated cost of the fix of [bug 203](203-receipts-refuse-a-backup.md).

**How it showed.** A node was killed just after a delivery, and one bit of that commit flipped. The folder was then moved to another disk, or became an overlay's lower layer. The start erased the commit and used its `seq` again.

**Cause.** A receipt held only for the inode that its commit went to. But bug 203's backups are sound because their segment is *older* than their receipts, and a new inode does not say that.

**Fix.** The receipts hold for a copy if it has a trace of the last commit that they name: that commit's head, or the head of any of its records. Heads are sealed with their position, so the search tries each offset, and old contents never pass. Nothing new is stored, so 0.6.0's folders are covered too.

| Option | Verdict |
| --- | --- |
| Receipts hold for every copy | That is bug 203. |
| Go by traces alone, and drop the inode | A small commit is one block. In a folder that never moved, the loss of that block would pass for a rollback. |
| Judge each commit by its own trace | A backup that overtook the writer in mid-commit has half of that commit, and would be refused. The last receipt shows that such a backup is older. |
| Compare the file's time of change | `cp -r` gives a live copy a time after commits that it lacks. |
| Keep the receipts at the start of each segment | A copy would then never have newer receipts than commits. It moves every offset, and takes 48 of the smallest segment's 64 KiB. Not built. |
| The inode, or else a trace of the last commit | Chosen. |

Receipts were also ignored in a log of any format but the newest, so the next new format would have brought this bug back for every upgrade. They now count from format 3 on.

**Tests.** `in_a_copy_damage_to_the_last_commit_is_named_and_not_erased` failed without the fix. `a_backup_that_is_older_than_its_receipts_opens_wherever_it_ends` guards bug 203.

**Script.** `receipts_and_inodes.py` passes with `how=moved` and `how=layer`.

**What that left.** A copy that had lost every head of its last commit read as an older backup, and so as rolled back. A small commit is one block, so one lost block was enough. And a backup of a running node that had half of the very last commit in its receipts read as damaged.

**The second fix.** No rule can tell those pairs apart, since they leave the same bytes. They arise because a backup can read `receipts` after the segment. So format 4 keeps each commit's *witness* in the segment's own file, in a ring before the commits. A copy reads a file from its start, so its witnesses are never newer than its commits, and they hold in every copy without an inode.
The ring is the blob of a record in the segment's first commit, so no offset moves, and the smallest segment gives it 8 KiB. [One sync](../one-sync.md) has the design.

`in_a_copy_damage_to_the_last_commit_is_named_and_not_erased` now also loses the whole commit, and failed before this fix. `a_backup_of_a_running_log_opens_wherever_it_ends` guards bug 203. The last commits that 0.6.0 wrote are still judged by their receipts, as above, because nothing else was stored.
