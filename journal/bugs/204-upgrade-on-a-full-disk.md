# 204: an upgrade on a full disk stops logging until there is room

Status: fixed

**Found by** a model testing the receipts.

**How it showed.** Another program had filled the disk, and 0.5.0 went on by reusing its files. After the upgrade no block came, and the status said that the disk was full.

**Cause.** Before its first commit, the new version writes a new `identity` and makes `log/receipts`. They take 52 KiB, and a log at its floor gives up no file.

**Fix.** If those writes find no room, the log cuts 48 KiB off its spare file, which holds nothing, and tries again at once. It repeats that while half a segment is left, since a file system needs room of its own and another program may be faster.
On a full disk a segment now ends where its file does, so the short file is reused like any other.

| Option | What goes wrong |
| --- | --- |
| Trim one segment for them | The other program takes the rest of that room. The log then lacks a file to reuse, and stalls at its next segment. |
| Write `identity` in place, and go on without receipts | A power cut could tear `identity`, and bug 13 would be back unannounced. |

A log that has no spare is not reusing its files yet. It waits for room, as 0.5.0 does at its next segment.

**Tests.** `a_log_that_reuses_its_files_on_a_full_disk_finds_room_for_its_first_receipts` failed before the fix.
On real processes, 0.5.0 ran a full log of 8 MiB beside a program that took all free room every 20 ms. After the upgrade, 0 of 15 blocks came before the fix, and 70 of 70 with it, which is over two rounds of the log. That took one cut on tmpfs, two on ext4 and four on XFS.

**Cost.** None on a disk with room.
