# How the log writes

**Problem.** A set is delivered only once it is durable, so every sync is in the headline latency. Full
load is 100 MB/s in commits of 31 KB (one set) to 4 MB (a backlog).

**Method.** `cargo bench -p keelway-log -- FOLDER write`. Sets arrive on a fixed schedule, so one slow
commit counts against every set that waited. The machine was a 32-core VM with a virtio disk and ext4
*without a journal*, **busy** with builds and other tests throughout. Runs were interleaved. Figures are
the median and range over the runs, in ms.

## Direct, buffered or raft-engine

Wrapped logs, runs of 2 s. raft-engine 0.4.2 had recycled, prefilled 32 MiB files, no compression, and
purging on another thread. It is in commit 8c22f1b. Buffered writes stay, as the fallback (`--buffered`).

| One set at a time, 10 runs, load 23–42 | Commit p50 | Commit p99 | Arrival to durable p99 | Cores |
| --- | --- | --- | --- | --- |
| `O_DIRECT`, `RWF_DSYNC` | 0.20 | 0.67 (0.41–1.8) | 5.7 (0.73–49) | 0.24 |
| buffered, `fdatasync` | 0.22 | 0.58 (0.31–4.6) | 2.9 (0.48–64) | 0.28 |
| raft-engine | 0.23 | 0.65 (0.51–2.0) | 5.7 (1.1–20) | 0.29 |

| 4 MB at a time, 5 runs, load 13–17 | Commit p50 | Commit p99 | Cores |
| --- | --- | --- | --- |
| `O_DIRECT`, `RWF_DSYNC` | 5.9 | 8.2 (7.6–11.6) | 0.05 |
| buffered, `fdatasync` | 6.0 | 14.0 (11.3–18.8) | 0.10 |
| raft-engine | 8.1 | 16.0 (15.1–22.8) | 0.14 |

We expected direct writes to win clearly on small commits. They don't: the three are within the noise,
and buffered had the lower p99 from arrival in eight of ten runs. The tail there is the machine's: stalls of 4 and 8 ms hit
all three alike, and raising the priority did not remove them. In the one quiet spell, direct writes gave
0.36 ms at p99 and 0.61 ms at p99.9 from arrival, over 8 s and 24 segment changes; buffered gave 0.37 and 0.53.

**Choice: direct.** It wins on large commits, which come exactly when the node is behind, at half the CPU.
It also keeps 16 GiB out of the validator's page cache, and a restart reads what the device holds rather
than pages that a failed sync left behind. raft-engine is no faster, and we would still have had to build the
byte limit, checkpoints and a way to list metas on top of it.

## The first pass through new files

Until the log wraps there is no file to reuse. A thread can fill the next one with zeros, at the price of
writing those bytes twice. Runs of 3 s from an empty folder; the variants were throwaway switches.

| | No journal, 8 runs, load 62–177: commit p50 | Arrival p99 | ext4 with a journal, on a loop device, 7 runs, load 190–470: commit p50 | Arrival p99 |
| --- | --- | --- | --- | --- |
| append, no filling | 0.30 | 5.8 (1.1–58) | 1.12 | 4.7 (4.1–37) |
| fill at full speed | 0.19 | 4.4 (1.2–9.8) | 0.48 | 7.9 (4.7–40) |
| fill, 1 ms pause every 256 KiB | 0.21 | 8.6 (0.73–236) | 0.55 | 4.2 (2.8–37) |

Filling clearly helps the median, most where there is a journal. At full speed it gives the gain back in the
tail. Pacing had the best undisturbed runs on both file systems, and beat full speed in five of seven pairs
with a journal, so it stays. That evidence is weak, and worth repeating on a quiet machine.

Only a log that fills an eighth of a segment within 2 s is filled ahead. 2,500 light nodes would otherwise
take 80 GiB for spare files alone.

### On a disk with nothing to spare

A 30-minute run lost 4 blocks while other programs used its disk. Filling doubles a young log's writes, and a fixed pause takes its share however
slow the disk is. Since 66c040b the pause is four times as long as the write before it, and a file may be used half filled.

| Full load beside `fio` writing flat out | Blocks of 20 | Delivery p99, ms |
| --- | --- | --- |
| Fixed pause | 16 and 20 | never, and 262 |
| Pause grows | 20 in each run | 84 to 287 |

That pause could not be cut short, so one write that stalled for 2 s held up the next segment for 8 s. A review found it, and since b861917 the
writer wakes the thread.

## Not tried

`fallocate` in place of zeros: the first write to such an extent still updates the file system's metadata.
io_uring: a group commit has one write in flight anyway.

## Without zeros

Filling wrote each byte twice until the log wrapped, and an archive's log hardly ever does. It also could not keep ahead of over 250 MB/s. These are three rounds on an idle 32-core VM, with ext4 without a journal, [one sync](one-sync.md) and a young log. Times are in ms.

| New files | Full load: p50 | p99 | Bytes written for each byte | Peak load: p99 | 10 ms flushes: p99 |
| --- | --- | --- | --- | --- | --- |
| 0.6.0: zeros, and two syncs | 1.09–1.28 | 2.0–2.5 | 2.2–2.3 | 9.2–18.4 | 63–65 |
| Zeros | 0.75–0.88 | 1.9–2.8 | 2.35 | 6.0–6.8 | 35–37 |
| Empty, so that commits lengthen them | 1.12–1.31 | 2.0–2.3 | 1.13–1.15 | | |
| **`fallocate`** | 1.18–1.28 | 2.0–2.4 | 1.12–1.13 | 4.9–7.7 | 39–40 |

This is a real trade-off. Without zeros, each sync also writes the file's extents, which costs 0.4 ms at the median and gives back all that one sync gained there. But p99 is no worse, since the zeros were in the commits' way.
[Zeros under the witnesses](commit-round-trips.md) later won a part of that back.
We chose half the wear, and 90 lines fewer. `fallocate` beats empty files only in that commits can overlap in them. The variants are in the commit "Try writing each commit twice, writes in turn, and new files without zeros".

`FALLOC_FL_WRITE_ZEROES` of Linux 6.17 should give both gains on an NVMe drive. No drive at hand supports it, so it was not tried.
