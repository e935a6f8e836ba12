# From a recovered set to a durable one

## The problem

Version 0.4.0 had two commit paths, each with its own trimming and its own answer to a full disk, and the simulator ran only the fast one.
A set waited 130 to 180 µs before its write began, where the floor's waits 40 to 100. The ledger's thread could also wait for a niced pool thread, or for a disk read.

## One path

Every commit now begins, is written, and finishes. The only choice left is who writes: the ledger's thread on a fast disk, and the pool on a slow one. So a fast disk pays no hand-over.

- **A commit that finds the disk full stays in flight**, and is tried again as it is. Putting its records back would mean undoing a change of segment. Only the empty commit that seals a log is dropped.
- **A trim takes no commit of its own.** The fast path used to sync twice before it told consumers of the first. Now the closing records join the next commit.
- **The simulator overlaps commits in half of its runs.** Its clock stands still within a step, so it allows any number in flight, which makes their spacing zero.
  Within 12,000 seeds that found a fault: one trim for each commit can't keep up with commits that are larger than a segment, and a log took 1,110,016 of 786,432 bytes. New records now wait while trimming is over a segment behind.

`slow_disk`, one run on a tmpfs on a Zen 5: with 3 and 6 ms added, the p99 was 4.8 and 8.6 ms with overlap, and 7.7 and 14.1 without. [Before](commits-in-flight.md), on another machine, it was 5.1 and 8.3.

## Where the thread's time goes

Throwaway probes at full load, on eight cores of a busy Zen 5, in µs. The log was on a tmpfs, except for the sync.

| Part | p50 | p99 |
| --- | --- | --- |
| Waking the thread, if it sleeps | 52 | 152 |
| The owner's lock | 0 | 9 |
| Sequencing, copying and checksums | 18 | 98 |
| The sync | 284 | |
| Showing the commit to readers | 2 | 32 |
| Writing to one consumer, half of it the kernel's waking that consumer | 66 | 290 |
| Counters, summaries and repair's signal | 1 | 74 |

Sets come every 308 µs, so the thread is nearly always busy. A set waits for half a cycle on average, and for a whole one at the p99. Two thirds of the thread's CPU are the kernel's: two requests to the device, and a sleep for each.
So the counters and the lock were left as they are. Repair's jobs stay on this thread too. They run after a commit has been announced, and were not timed.

## What was tried

A throwaway C program wrote 32 kB durably every 308 µs, with jitter, to a virtio disk with ext4 and no journal. Figures are µs from arrival to durable, and the median of five runs unless both of two are shown.

| Option | p50 | p99 |
| --- | --- | --- |
| Written blocks, copied into a huge page (two runs) | 177, 195 | 423, 347 |
| The same, straight from the set's own pages (two runs) | 197, 182 | 481, 343 |
| Written blocks | 185 | 395 |
| Appending | 260 | 525 |
| `fallocate` | 242 | 614 |
| **Zeros from another thread, 512 KiB at a time** | 174 | 476 |
| The same in 128 KiB, after `fallocate` | 184 | 451 |
| Zeros from the writer, 128 KiB in its idle time, after `fallocate` | 182 | 398 |
| 224 KiB of zeros behind each commit that lengthens the file | 173 | 432 |

**The copy stays.** It takes about 5 µs, and writing from the set's pages gained nothing that could be measured. That would also pad every record to a sector. Consumers' sockets are written from the set's own pages anyway.

The likely ones then ran in a node behind throwaway switches, for 5 s each on an idle 32-core EPYC, three times. The floor's p50 was 357 to 422.

| Option | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| Zeros, 512 KiB | 1,005–1,085 | 1,992–2,512 | 4,391–4,918 |
| Zeros, 128 KiB, for 0.05 cores more | 1,060–1,174 | 1,842–2,651 | 3,616–5,600 |
| No zeros | 1,188–1,324 | 1,914–2,359 | 3,560–4,287 |
| Zeros behind commits | 1,013–1,121 | 1,735–2,112 | 3,954–5,569 |
| **Zeros, 512 KiB, and pages made ready by the pool** | 980–1,037 | 1,887–2,253 | 3,521–4,461 |
| A log that has wrapped | 890–1,021 | 1,650–2,083 | 3,096–3,490 |

- **The filling stays as it was.** Zeros behind commits were no clear gain, and a young log on a slow disk could then never overlap. The writer's idle time was not tried in a node, because on that machine it has almost none.
- **No filling past 250 MB/s.** At four times full load, a set waited 1.3 to 2.1 ms for its write to begin with filling, and 0.9 to 1.2 without. The workers lost nearly every block in those runs, so they don't show what the ledger can take.
- **The tail is the start of the load.** Of the slowest 1%, between 53% and all came in the first 250 ms, under every option. Pages that are ready helped in each of three pairs.
  The commit buffer's huge page is now touched at the start too, on the guess that its first touch is a stall of milliseconds. That was not timed.
- **The next file is taken without waiting for other chores**, and without the sync that ended a filling. Not timed: it matters when the pool's thread has no core.

## The backlog's pace

| Change | By itself |
| --- | --- |
| A set pays for its range with one packet if its slot was saved up. It used to pay with k, though they came long ago | the search's `73`: from 54 to 20 ms |
| An event counts 3.5 kB and 40 bytes a slot, as cheaper cursors allow | 4:4 sets at full load pay their way, and skip the backlog. The search's consumer got the same new figures |
| The pace rises with the packets past full load | at 500 MB/s, the live sets took 580 of the 600 MB/s, so a backlog hardly shrank. Shown in virtual time only |
| A far read costs what the disk has lately taken | a liar's 65,536 shuffled sets beside a program that syncs flat out: an honest p99 of 172 and 712 ms before, and 24 and 16 after. The liar's backlog takes two or three times as long. Near reads keep their price, or an honest late block would crawl on a slow disk |

The cheaper events let one attack through. The search's `21.57`, a shuffled slot beside full blocks, had been dear by its cursors, and now paid: 83 ms, from 43 to 59.
Live ranges were not charged while a backlog was into its burst, so the consumer fell further behind than the burst. And a large set's read was free. Charging both gave 54 ms, and a burst of 32 ms in place of 40 gave 44.

The paces could not be deleted. An event still costs a consumer 4 µs, and consumers read in log order. So tiny honest sets beside a liar still waited 1.3 s in one search of 64 attacks.

## Headroom that is left

- **Waking the ledger before the set is recovered** would hide up to 50 µs for the sets that find it asleep. Untried. It would not move the p99, whose sets find it busy.
- **Writing to the consumer during the next sync** needs asynchronous writes. By the table above, the next set would gain 40 µs on average and this one lose 35. Reasoned, and not built.
- **Proofs still read the disk on this thread:** a few records for the first conflict of each kind in a slot. `late` no longer does.
- **A first segment that is filled at the start** would spare the first 32 MB their slower syncs. Untried, since every node would write them, however light its load.
