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

