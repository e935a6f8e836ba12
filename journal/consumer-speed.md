# A backlog beside live traffic, and a late set

**Targets.** A backlog at 2 GB/s that raises the live p99 by half at most. A late set's 20 MB in half the time. Half the p99.9.
Beside another program that syncs, a p99 within 2 ms of a bare synced write's.

## What the disk likes

A throwaway program read a file directly, beside a synced 96 KiB write each millisecond. It ran twice on a busy VM with a virtio disk.
Both runs give the speed, and the quieter one the write's times. Alone, the write took 0.24 ms from small pages and 0.17 from a huge one, and 0.47 and 0.37 at p99.

| Reads in flight | Small pages, GB/s | Write p50, p99, ms | Huge pages, GB/s | Write p50, p99, ms |
| --- | --- | --- | --- | --- |
| 6 of 128 KiB, as in 0.2.0 | 1.0 | 1.8, 3.3 | 1.9–2.0 | 0.80, 1.4 |
| 2 of 256 KiB | 0.8–0.9 | 1.4, 3.1 | 2.0–2.2 | 0.51, 1.1 |
| 2 of 512 KiB, begun only between writes | 0.7–1.0 | 0.77, 1.2 | 1.9–2.0 | 0.37, 0.76 |
| 1 of 1 MiB | 0.9–1.0 | 1.1, 2.6 | 2.3–2.5 | 0.94, 1.8 |

So long reads, commits and the zeros for a spare file now come from huge pages, and long reads give way to commits.

Three wrong guesses on the way:

- *Wait until no commit is in flight.* At full load commits follow each other within microseconds, and a waiting read never saw the gap.
  The backlog fell from 0.8–1.1 to 0.4 GB/s in the log's benchmark. A read now waits for one commit to end.
- *The zeros should give way too.* They then always landed just before the next commit. It showed no gain on a busy machine, and was dropped.
- *All reads should wait.* Sets that lie apart are read one by one, by six threads at most. Reads of up to 128 KiB pass. This one was reasoned, after
  five readers of one backlog got 40 MB/s each on a busy machine.

A late set's first sets were the ones that had left the 16 MiB cache. The cache now has 24 MiB, taken from the budget for reading ahead.

That broke small limits, as the audit found. At 256 MiB the memory plan filled the caches last and left them 2 MiB. The halved budget fell below the size at which
reads go to the pool, and a live consumer that slipped behind never caught up. Reading ahead now gets its part first, and the plan fills the caches right after the rows.

The Rust client's receive window was the suspect for the late set's spread. At 1 MiB in place of 8, three runs on a busy machine gave 45–54 ms against 30–78, so it stays.

## Where it stands

An idle 32-core EPYC VM, three alternating runs of `bench/node.py full:5 late-set:6 backlog:8 busy-disk:4 parity-overlaps:5`, at commit a3cce63.
The work on the receiving threads was not finished then, so the figures for plain full load are not final.

| | 0.2.0 | Now | Target met |
| --- | --- | --- | --- |
| Full load, p99, ms | 2.4–2.9 | 3.2–4.0 | |
| Full load, p99.9 of the first 5 s | 5.4–7.0 | 8.7–11.3 | no |
| Beside a backlog, p99 | 5.2–9.0 | 3.9–4.9 | yes |
| Backlog, GB/s | 0.84–1.01 | 0.82–0.98 | no |
| Late set, p99 | 98–119 | 25, 49, 78 | in two runs of three |
| Beside a program that syncs, p99 | | 34–40, and 17–20 for the bare write | no |
| 16,384 overlapping 1:1 sets, honest p99 | | 4.4–11.5 | within 50 ms |

- **Backlog.** Shared memory gave about the same speed, so the API is not the limit. The likely one is the disk, which serves one request at a time and spends
  much of it on commits. With no writer, `cargo bench -p keelway-api` read 1.0–1.6 GB/s on a busy machine. Next would be fewer, larger commits while a backlog is read.
- **p99.9.** In every version the worst times are in the first two seconds, and 2 to 4 ms after that. The cause was not found. A node's memory is first touched then, and its
  first segment is not written out in advance. Appending took 0.45 ms against 0.2 in the throwaway program, and `fallocate` did not help.
- **A busy disk.** A set waits for the commit in flight and then for its own, so it takes about twice the bare write. Two commits in flight would mend that. But a torn tail is told from damage
  by each commit's following a durable one, so it needs a new format. Not built.
