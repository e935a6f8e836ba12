# 204: an upgrade on a full disk stops logging until there is room
Status: open

**Found by** a model testing the receipts.

**How it showed.** Another program had filled the disk, and 0.5.0 went on by reusing its files. After the upgrade no block came, and the status said that the disk was full.

**Cause.** Before its first commit, the new version writes a new `identity` and makes `log/receipts`. They take 52 KiB, and a log at its floor gives up no file.

**Why it is open.** These ways were worked through, and none was built.

| Option | What goes wrong |
| --- | --- |
| Trim one segment for them | The other program takes the rest of that room. The log then lacks a file to reuse, and stalls at its next segment. |
| Write `identity` in place, and go on without receipts | A power cut could tear `identity`, and bug 13 would be back unannounced. |

Nothing that was logged is lost, and the node goes on by itself once 52 KiB are free.
