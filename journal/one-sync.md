# One sync for each commit

## The problem

Since [bug 13](bugs/013-fresh-damage-passes-for-torn.md), each commit was followed by a receipt, and consumers waited for both syncs. That doubled the time on a slow disk: 63 to 65 ms at p99 with 10 ms flushes.
The receipts had a file of their own, which also left a hole in [bug 503](bugs/503-receipts-tied-to-the-inode.md).

After one round of writes, a crash and later damage can leave the same bytes. So a start can't know whether a faulty commit was shown, and must keep it. It can do that only if what it needs was also written somewhere else.

## Options

| Second copy | Survives the loss of the whole commit | Bytes written | Verdict |
| --- | --- | --- | --- |
| A receipt, after the sync | names it, and refuses to start | +4 KiB | Two syncs. It stays for `replay`, and for commits of over 90 sets. |
| The whole commit, in a ring | yes | twice | Built and timed. It is simpler, since nothing outside the log changes. |
| The commit without its sets: a **witness** | its events do, and peers have the sets | +4 KiB | Chosen. |
| Parity blocks | no | + the parity | Not built. Parity for one region can't cover a fault that takes the commit, so torn sets would be rarer but not gone, and all of their code would still be needed. |

A small ring does not spare a flash drive, which writes each block to a new place anyway. So "twice into a ring" is just twice.

The copy and the witness are one mechanism, which differ only in what they leave out. The commit "Try writing each commit twice, writes in turn, and new files without zeros" has switches for all variants.
These are three rounds of `bench/compare.py lone:4` on an idle 32-core EPYC VM with ext4 and no journal. The log was young, and every row filled its new files with zeros, which accounts for about 1.15 of the bytes. Times are in ms.

| | p50 | p99 | Bytes written for each byte | Peak MiB |
| --- | --- | --- | --- | --- |
| The floor | 0.32–0.38 | 0.50–0.69 | | |
| 0.6.0 | 1.09–1.28 | 2.0–2.5 | 2.2–2.3 | 64 |
| Twice | 0.85–0.94 | 2.5–3.3 | 3.6 | 79–81 |
| Witness, the two writes in turn | 0.93–0.97 | 1.95–2.4 | 2.3 | 66–67 |
| Witness, both handed over at once by AIO | 0.75–0.88 | 1.9–2.8 | 2.35 | 65–67 |

By itself, one sync took 0.2 ms off the median, and AIO another 0.1. Writing twice is nearly as fast, but wears the drive twice as much, for ever. We expected p99 to fall with the median, and in a young log it did not.
With 10 ms flushes, one sync alone took p99 from 63–65 to 35–37 ms, and at peak load from 9.2–18.4 to 6.0–6.8.

Then the zeros went, which [costs the median](log-writes.md#without-zeros) until the log wraps. These are three later rounds, on a VM whose host was busier. A log of 512 MiB wraps after 5 s, and each figure is the median of a run's seconds 6 to 12.

| Wrapped log, full load | p50 | p99 |
| --- | --- | --- |
| 0.6.0 | 1.44, 1.54, 1.31 | 3.1, 4.0, 2.6 |
| One sync | 0.91, 0.91, 0.93 | 1.7, 1.6, 2.0 |

So p99 is 0.4 to 0.8 of 0.6.0's, and about three times the quiet floor. The aim of twice the floor is missed. With 10 ms flushes and a young log it was 39 to 41 ms against 63 to 66, which misses the aim of 30.
We guessed that overlapping had stopped there, since a sync that waits out another's flush takes up to twice as long, and so raised that limit from 1.5 to 1.875 times. It gained nothing in those runs, and nor did 2.5 times on a busy machine.
At half load, commits do overlap after the first segment, and p99 was 25 ms in one run.

A trace of each sync showed why. The time of a lone sync was a moving average, which had only reached 3.8 ms of its 11 when overlapping began. So every overlapped sync seemed slowed, and after 70 ms overlapping stopped for 38 s.
It is now the median of the last nine. By itself, that took p99 from 38–39 ms to 28, 31 and 28. A set waits for the flush under way and then its own, so the limit is 20 ms and the write.

The log alone, by `cargo bench -p keelway-log -- DIR write --mb-per-s 400`, keeps up with 400 MB/s on 0.35 cores. From arrival to durable, p99 was 1.1 to 1.9 ms in a young log, and 0.8 to 1.4 ms in a wrapped one.

## Where a commit's time goes

The commit "Trial: trace the ledger's steps, and try larger segments, spinning and RWF_DSYNC" has the trace and the variants. These are three rounds at full load on an idle VM, whose floor had a p99 of 0.69 to 0.82 ms.

| µs: mean / slowest 1% of steps | Sequence | Encode | Both writes | Sync | Tell consumers |
| --- | --- | --- | --- | --- | --- |
| A young log | 17–21 / 33–59 | 10–18 / 19–97 | 191–219 / 447–650 | 289–339 / 357–480 | 65–79 / 122–198 |
| A wrapped log | 15–16 / 26–34 | 7–11 / 16–20 | 159–172 / 281–352 | 116–127 / 251–270 | 60–65 / 95–114 |

So the disk has four fifths of a step. I had suspected ticks and the making of files, but ticks were in under 6% of the slowest steps, and the keeper worked during 10 to 24% of them.

| Each by itself, in ms | p50 | p99 | Cores | Verdict |
| --- | --- | --- | --- | --- |
| A young log | 1.18–1.28 | 1.95–2.2 | 1.70–1.73 | |
| Segments of 128 MiB | 1.22–1.25 | 1.89–2.2 | 1.64–1.74 | No gain, and a start reads four times as much |
| Both writes with `RWF_DSYNC`, and no sync after | 1.05–1.09 | 1.95–3.2 | 1.65–1.70 | A worse tail, and it can cost two flushes |
| Spinning while the writes run | 1.12–1.22 | 1.79–2.4 | 1.91–1.97 | Too little for a quarter of a core |
| A wrapped log | 0.77–0.81 | **1.25–1.38** | 1.76–1.79 | Within twice the floor |
| That, spinning | 0.72–0.80 | 1.22–1.34 | 1.91–2.05 | |

A log of the default size wraps after under three minutes of full load. Until then each sync also writes the file's extents, and the aim is missed.
[Later runs](figures-after-0.6.0.md#with-shards-and-tickets-at-753b232c) of a wrapped log had 1.3 to 3.6 ms, so it does not meet the aim reliably either.

## Where the witness goes

It must be in the commit's own file. One `fdatasync` covers only one file, two cost two flushes in turn, and `RWF_DSYNC` on one write does not cover another on a drive with FUA.

| Place | Verdict |
| --- | --- |
| A fixed ring at the file's start | It moves every offset, and an upgraded log would need a new segment at once, even on a full disk. |
| A ring at the file's end | A backup would read the witnesses after their commits, which is bug 203 again. A growing file has no end yet. |
| Just ahead of the commits | The next commit overwrites it before anything has vouched for the last. |
| The blob of a record in the segment's first commit | Chosen. Offsets and tools that walk commits stay as they are, and an upgraded log gets its ring with its next commit. |

The ring takes 1.2% of a full-sized segment. Its zeros are written only while the file grows, because later commits may be in flight with the first.

## Torn sets

A plain power cut can now leave a commit with its events and without a set's bytes. In 1,500 seeds of the simulator, 149 sets were torn.

The first idea was to treat the slot like one that [another key signed](../docs/internals/storage.md#whose-sets-are-served), and to log a second version. But a second version forgets the slot's conflicts, and tells consumers `maybe_had`.
Instead the bytes go **back in their place**, checked by the record's own checksum. The sequencer's state then needs no change at all, and only readers see a difference:

- The archive leaves the set out of what it holds, so ordinary repair asks for it, and catching up waits for it. Once the slot is closed, the path for late blocks brings it.
- The witness keeps the set's signature, since a lying leader can give a peer another signature of the same root.
- The record's head is marked, and not its blob, so that a misread erases nothing. The mark is never cleared: its eight bytes can lie in two sectors, and by then no witness covers them.
- `Subscribe` needed nothing new in its cursor. A `late` that can't be fetched yet waits among the slots that a wrong schedule refused.

Writing back shares two blocks with other records. It relies on a sector being old or new after a power cut.

## What went wrong

- A segment's first commit that was put back still had no head on the disk, and the start read the previous segment's end from there. The crash test found that at once.
- A conflict with a torn set was logged with an empty proof. The simulator found three in 1,500 seeds. Closing the slot as expired then broke the window's promise. Now the slot is parked until it is whole, or until a peer's proof comes. That is logged, or a crash just after the set came back would lose the check.
- `replay` first copied small commits whole into their witnesses, so a test that flips the first copy of some bytes hit the ring. It now keeps two syncs, as it has no peers.

- A tester on real nodes then found four more, bugs 790 to 793. Each came from a wrong belief: that a consumer who has had a torn set had it durably, though an early follower has not; that the list of torn sets could be a mere hint; and that peers have the same version of the slot.

The simulator also ran 3,000 seeds on a disk that was changed to tear a set at nearly every power cut. It found none of those four.

## Not built

Compressing sets would halve the wear on real blocks. A record gets its position when it is appended, which is on the early path, so its length must be known by then. Either the workers compress, and early ranges wait for that, or commits get holes that are never written. [A trial](compression.md) has the figures.
