# 202: commits overlap where direct writes are silently buffered
Status: fixed

**Found by** a model reading the log. No failed commit was seen to be delivered, since that needs such a file system on a slow, failing drive.

**How it showed.** On a tmpfs, which accepts `O_DIRECT` and uses the page cache, the log allowed overlapping commits.

**Cause.** Only btrfs was known to do that. Linux reports a failed buffered write once for each open file, to whichever thread syncs first. So a later commit could take the error of an earlier one, which would then be shown.

**Fix.** Commits overlap only where `statx` says that the file has direct I/O, and never on btrfs. Where it says nothing, as before Linux 6.1, they overlap only on ext4 and XFS.

**Test.** `writes_do_not_overlap_where_direct_io_goes_through_the_page_cache`, which I saw fail without the fix.

**Cost.** Each opened file takes one more system call. A slow disk under another file system, or under an overlay before Linux 6.1, gets one commit at a time. Before 6.1, an encrypted ext4 folder is still trusted.
