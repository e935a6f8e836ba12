# Several commits in flight on a slow disk

## The problem

With one commit at a time, a set waits out the sync that is under way and then its own. On cluster VMs whose sync took 3 ms, and 14.6 ms
at p99, delivery took 31 ms at p99, which is 2.1 times as long. The target was 1.5 times.

## Decisions

- **The pool's threads write.** The node gains no thread, and the log stays free of threads: `begin_commit` returns a write that anyone may run,
  so seeded tests end writes in any order. `io_uring` starts threads as it goes and is often forbidden in containers. Linux's older AIO blocks when a file grows.
- **Only where it can gain.** A fast disk keeps the old path, with no extra wake-up. ext4 takes writes that lengthen a file one at a time, each with
  its own sync, so six of them would be far slower than one group commit. Through the page cache, a failed write is reported to whichever thread
  syncs first, so an earlier commit could pass for durable. Both cases keep one commit in flight.
- **The disk decides.** If overlapped syncs mostly take half as long again as lone ones, the disk takes writes in turn, and overlapping stops for a long while.
- **Each head says what was durable when it was written.** It uses a field that was zero in all but a segment's first commit, and zero means "all before me",
  so old logs need no migration. A faulty commit is damage if any head vouches for it. Otherwise it starts the torn tail, and every head behind it is
  erased, last first, or a later run could write up to a discarded commit and bring it back.
- **No pause at a new segment.** Full load starts three a second, so draining there would delay over 1% of sets. A segment's first commit may land while the last
  of the one before does not. Its checkpoint is then marked, and until a head vouches for that first commit, a start also checks the segment before.
- **Jobs don't drain either.** A member's repair asks for the ledger's state many times a second. A job now runs at once, and its answer waits until that state is durable.

The price is a wider doubt after a crash: damage to any of the last six commits passes for a torn tail, where it was the last one. Consumers' cursors cover it as before.

## Figures

`cargo bench -p keelway-node --bench slow_disk`, three runs on an idle 32-core EPYC VM with AVX2. It sends full load's rate of sets, without noise, to a
node with a wrapped log and a subscriber in the same process. The disk is real, with a sleep added to each read and sync. Times are in milliseconds.

| Added | Disk takes writes | Commits | Delivery p50 | Delivery p99 | Sync p99 | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | side by side | one | 6.2–6.3 | 10.1–10.2 | 4.0 | 2.52–2.55 |
| 3 | side by side | **several** | 4.3–4.4 | 5.1–5.2 | 3.8–3.9 | 1.33–1.34 |
| 6 | side by side | one | 11.3–11.5 | 19.8–20.1 | 7.2–7.3 | 2.72–2.76 |
| 6 | side by side | **several** | 7.4–7.5 | 8.3–8.4 | 6.6–6.7 | 1.25–1.26 |
| 3 | in turn | one | 6.2 | 11.2–11.5 | 6.6–6.7 | 1.67–1.73 |
| 3 | in turn | several, which stops | 6.1–6.5 | 11.2–11.9 | 6.7 | 1.67–1.76 |

So the target is met on a disk that takes writes side by side, and missed, with no loss, on one that takes them in turn. No real slow disk was at hand.
The nearest was a virtio disk beside a program that wrote and synced, on a busy machine. A throwaway script gave these p99s from arrival to durable, in one run each:

| The other program syncs | 1 in flight | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| 1 MiB at a time | 11.0 | 7.4 | 7.6 | 6.5 |
| 4 MiB | 10.9 | 6.1 | 2.9 | 4.3 |
| 16 MiB | 14.1 | 17.9 | 18.8 | 18.5 |

## Wrong guesses

The first version gained nothing at 3 ms on a busy machine, with a p50 of 7.0 ms against 7.1. It spread commits over the time of lone syncs, which are rare under load
and mostly follow a stall, so it began half as many as it could. And some writes took 4 ms longer than their neighbours, probably while their thread waited for a core.
With an average of all syncs, and short slices for the threads that write, the p50 there was 4.8 ms.

## Next

A young log on a slow disk keeps one commit in flight until it wraps, which takes under three minutes at full load. The simulator did not overlap commits until there was
[one path](one-commit-path.md).
