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
