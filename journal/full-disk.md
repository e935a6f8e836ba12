# A log that fills its disk

**Problem.** On a disk smaller than `log-limit`, version 0.2.0 stalled for good. A segment could go only after its slots were durably closed, and
closing them needed a write. The opposite case was wrong too: while another program took each freed byte, the log gave up every segment outside the window.

Nothing tells a log who filled the disk. The options, all reasoned about:

| Option | Why not, or not alone |
| --- | --- |
| A reserve file, given up when the disk is full | 2,500 light nodes would each need one, and another program can take the room first |
| Watch free space, and trim early | Quotas don't show in it, and it doesn't help a folder that is already stuck |
| Cut off sealed segments' indexes for room | A few hundred kB each, against a commit of up to 8 MiB |
| Lower the limit to the disk's size | Right for a disk of its own, and kept. It does nothing on a shared one |
| Trim first, close afterwards | Kept |

**Choice.** The limit is at most 7/8 of the disk. When a commit still finds no room, the oldest segment goes at once, and its slots are closed in that same commit.
A crash in between leaves slots without their first records. The oldest checkpoint names them, and the next start closes them, so nothing is delivered twice.

The log's size decides whether it trims, since that shows whether trimming can help: at least 256 MiB, or half the disk. It gives up at most 1 GiB, or half.
The price is that a program that fills the disk costs a large log up to that much of its oldest part, and after that the log waits.

Checked on real file systems of 8 MiB, with blocks of 310 kB. On ext4, with the default limit, all 55 blocks came, across a kill. On a tmpfs, 0.2.0 stalled
after 25 blocks. The new version started on that folder, and delivered the 20 blocks that it was sent.

## A write that hangs

The writer can't report that it is stuck, so it notes when each wait begins, and whoever asks works out the rest. With the file system frozen by `fsfreeze`,
`/health` gave 503, and every block came after the thaw.

## One way to get room (0.5.0)

**Problem.** Only a commit could make the log trim. So a log that had filled what another program left went on happily, while the spool of a 40 MB late block met a
full disk for ever, and the status said ok. The summaries, the takeover file, a new log's identity and the API's socket each failed in a way of their own. The bound on
what the log gives up lived in memory, so one restart took a log from 1,104 to 236 MiB.

| Option, reasoned about and not built unless kept | Why not, or not alone |
| --- | --- |
| Each writer reserves its bytes with `fallocate` first | A fetch doesn't know its size, and btrfs needs new room even to overwrite |
| Each writer waits for a trim when it is refused | It can't wait in the simulator, or on a pool of one thread, and every late block would stall first |
| The log keeps a margin free, by `statvfs` | Blind to quotas |
| The margin, and a refusal counts as a measurement | Kept |
| Summaries and the spool inside the main log | Summaries outlive trimming by days, so they would be copied forward for ever. The second log needed only two lines to use the margin |
| A floor from the limit alone, with no memory | A log on a crowded disk never nears its limit, so it could not give at all |
| The peak in each checkpoint | Works, but ties the log's own size to its caller's records. A file of one block is written while the log grows, and so while there is room |

**Choice.** `Room` in the log crate. The keeper measures five times a second at most, behind its own removals, so no commit waits for `statvfs`. The log's allowed size is
what the disk leaves less the margin, between the floor and the limit. That makes a crowded disk the same case as the limit, and a log that reaches its floor with a spare file reuses its files and goes on.
If a refused commit took it there, it has given up that spare, and stalls as before. The price is up to 256 MiB of the oldest log on a crowded disk.

Room that was freed in the last minute counts as free even if `statvfs` doesn't show it. Without that, a file system that frees late would make each trim call for the next, down to the floor.
The price is that the log is up to a minute late in noticing a second bite. A refused write ends that grace at once.

Another program takes every free byte, and the node is restarted once:

| File system | Log before, MiB | After 10 s | After the restart and 10 s more |
| --- | --- | --- | --- |
| tmpfs | 1,101 | 832 | 544 |
| ext4 | 1,101 | 480, stalled | 480 |
| XFS | 1,107 | 480, stalled | 480 |
| btrfs | 1,103 | 589 | 499 |

On XFS a full disk refuses even a socket, which was the exit code 2. The node now runs without it, so that its log can make room, and binds it later. If the log is at its floor and the
other program stays greedy, the socket waits for the operator, and only the metrics port and the log lines say why.

## The folder's handle

The lock was on a handle, and each file was opened by path. After a late mount, the node reused and removed segments by number in the log of the mounted disk. All calls are now `openat` and its kin.
No call binds a socket in an open folder, so that goes through `/proc/self/fd`. A second socket in the new folder would let `keelway status` say what has happened, but it is a write to a folder that the node doesn't own.

## Sealing an idle log

Only a later commit can show that one was durable, and an idle node wrote none. It now writes an empty commit 0.5 s after the last. That is longer than a slot, so a live chain pays nothing.
The summaries' log was sealed after each save too, at first. That took a block more for each save, and the test of how many summaries the smallest store keeps failed. They are derived from the main log,
and a torn tail there is summed up again if the main log still has the slots, so that was taken out.

A reader skipped one of the start's checks, because a running writer can trip it. It now makes the check and tries three times. While testing that, an overwritten newest segment with no spare after it turned out
to pass for a spare itself, for the start too. The index of the segment before it is written only once it has begun, so that index now gives it away.

## `O_DIRECT` on btrfs

From `btrfs_direct_write` in fs/btrfs/direct-io.c, and the kernel's commit 968f19c5b1b7:

| The log assumed | On btrfs |
| --- | --- |
| A file that takes `O_DIRECT` is written directly | No. A write falls back to the page cache without a word if it is unaligned or can't fault its pages in, and since that commit, in some kernels, for every file with checksums |
| `RWF_DSYNC` makes it durable | Yes. The fallback writes the range out and waits, and the sync follows as usual |
| Each of several writes learns of its own failure | No. The fallback takes its error from the file's mapping, where the first to ask clears it. A failed commit could be shown as durable, so commits don't overlap there |
| A reused file needs no room | No. So a full disk stalls the log at its floor, and a start cuts a torn tail off if it can't overwrite it |

The failure of a write was not provoked on a real mount. Full disks were, as above. Marking the files `NOCOW` would make them behave as on ext4, but gives up the checksums that a mirror heals by, which is the operator's choice.

## Later: the socket, the takeover and the summaries

Each was run on a loop mount, beside a program that takes all free room every 2 ms.

| Fault | Before | After | How |
| --- | --- | --- | --- |
| XFS refuses the API's socket at a restart | no answer after 6 of 6 restarts | an answer after 6 of 6 | a reserve of 4 MiB, cut by 512 KiB just before each try, and grown back at once |
| btrfs refuses the takeover's overwrite | not stored | stored | that one file is `NOCOW` |

The reserve was turned down above because light nodes would each need one and a neighbour can take the room first. It exists only on XFS, and the gap between freeing and binding is two system calls, with eight tries.
Refusing a takeover on a full disk was the other way, but a failover is needed most when things are broken. `NOCOW` can't be set on a file that 0.4.0 has written, and a snapshot makes the next write need room again. The retry stays for those.

Sealing the summaries after each save was tried again, and failed the same test. A damaged last commit is rebuilt from the main log, and meanwhile `keelway slot` answers from there.
So the seal now waits until the main log trims a segment that the commit came from. On a live chain a later save has come by then, and nothing is written.
