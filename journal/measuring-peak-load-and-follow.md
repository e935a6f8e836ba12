# Measuring peak load, and checking Follow on real nodes

Issues 47 and 48 set targets that the testnet could not measure. It had no peak load, no timed consumer of `Follow` and no slow disk.
Nothing on real processes could show that a `block` came before its sync, because a kill loses no write.

## A sender for a million packets a second

| Step | Rate, thousands | Worst lag |
| --- | --- | --- |
| The old sender, on half of its seven cores | 920 | 1.8 to 2.3 s |
| On six of them, since the node has cores of its own | 1,018 | 24 to 55 ms |

Those are single runs of 6 s on a busy machine. A packet took 4.8 µs there, and nine tenths of that was the kernel, spread over dozens of functions.
My guess had been the route lookup for each source address. It was a tenth, so a connected socket for each source could gain no more, and it would have sent each source's packets in runs.
Seven cores are only just enough. Later that day, beside other work and a newer node, a packet took 5.9 µs, and the senders ran 1 to 12 s late.
Segmentation offload is cheap, but the load is defined without it.

At 2 million a second on 32 cores, packets left 0.4 to 0.8 s late. There were 28 signers on 15 cores, each with four blocks of 110 MB in hand, and about half of their time went to page faults.
There are now at most half as many signers as cores. On 13 cores of a fully busy machine, one run then reached 2.1 million a second, with packets up to 0.9 s late.
That was not repeated on a quiet one. A signer also waits once 600 MB of its blocks are unsent, or senders that can't keep up would fill the memory of a long run.
Over 8 minutes at a tenth of peak load, the testnet grew by 0.2 MB a slot up to its 2,048 remembered slots, where it held 455 MB.

A packet that completes a set is stamped just before its system call. Up to 31 other packets could precede it in that call, which is 0.15 ms of the sender's time, against a floor of 0.7 ms.
It now goes first in its call. That was not timed by itself. It lowers every build's latency alike, so compare builds only under one testnet.

The issue does not define its bursts. With each block of 4 MB sent in 10 ms, 0.6.0 had a p99 of 11.5 ms, within the issue's 8 to 14, so that is the case `small-bursts`.
In 4 ms, the code of that day had 32 ms.

## A slow disk

| Option | Why not, or why |
| --- | --- |
| A switch inside the node | It can't slow a released build, and it tests no real call |
| `LD_PRELOAD` | The node makes its system calls without libc |
| A FUSE file under a loop device | It sees every kind of sync, but needs root and a mount for each node, and replaces the real disk |
| A seccomp filter that hands syncs to the testnet | Chosen. It needs no root and works on any build. It would miss syncs by AIO or io_uring, and `hung-sync` would then fail loudly |

Only the last was built. With flushes of 10 ms, 0.6.0 had a p99 of 63 ms. The prototype's switch inside the node had given 59 to 61.

Holding the syncs gives two checks. Nothing durable may come of a slot that began during the hold. And a kill during the hold loses what was given early, as a power cut would.

## The checks, on planted faults

Each fault was planted in the node's source, and run once with `keelway testnet` and once with the audit.

| Planted | The testnet said | The audit broke |
| --- | --- | --- |
| A `block` is previewed as a range is | a block came before its sync | `after-sync` |
| The gate compares indices and no roots | the bytes at index 16 are not a valid set | `follow-order` |
| A call ignores the consumer's list | a range of a block that has come | `follow-once`, `follow-order` |
| No search for a parent begins | the ancestor in slot 1008 never came | `follow-ancestors` |

My first scenario could not have shown a splice. It sent all of the first version before the crash, so the second had no later set to splice on. Every other first version is now cut short.

The audit's followers found [bug 730](bugs/730-searches-shut-out-their-own-process.md) in their first run.

## Two failures that were not Follow's

**`full-disk` waited 30 s for a stall that was not due.** The node had prepared up to 16 MiB of files, and went on logging 0.3 MB a second into them. Its consumer got 17 to 19 blocks in every 10 s.
The audit now waits for as long as the log grows, up to 90 s. A node that logs nothing for 30 s and does not say why still fails.

**`no-silent-hole` failed once in `gaps`, by 35 ms.** After a rollback, a block's parent expired a window after the block came. The gap for its grandparent came 2.001 s later, at 6.035 s, against the promised window and 2 s.
A short-lived consumer left within that commit. The check was left as it is, and the cause in the node was not traced.
