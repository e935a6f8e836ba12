# Reading the log: restarts and backlogs

Measured with `cargo bench -p keelway-log` on a **busy** 32-core VM (load 30–60), with a virtio disk.

## Restart

**Problem.** A node must deliver again within 1 s, and needs the metas of a whole window: 6 GB of log.
Scanning that would take several seconds on this disk.

Each sealed segment has an index of its metas, so the cost is two reads a segment. On a 16 GiB log of 514
segments, opening took 52–82 ms, and with the 366,440 metas of the last 6 GB, 137–222 ms (7 runs).
To save room, the blobs of sealed segments had been punched out of the files; a restart never reads them.

The first try at this reported damage. The punching had assumed 28 MiB of commits in every segment, and
about one in 25 ends sooner, so it had hit an index.

## Backlog

**Problem.** A consumer should read old events at 1 GB/s without harming commits. Direct reads get no read-ahead from the kernel.

`dd` with direct 1 MiB reads gave 0.3–2.2 GB/s on the same files, mostly 1.0–1.5, depending on what else ran. That is the ceiling.

One reader beside 100 MB/s of commits, four interleaved runs of 2 s:

| Largest read | MB/s | Least disturbed run: p99 from arrival to durable |
| --- | --- | --- |
| 40 KiB, one record | 245–383 | 0.6 ms |
| 256 KiB | 598–984 | 1.0 ms |
| 512 KiB | 668–986 | 1.9 ms |
| 1 MiB | 670–1,384 | 1.6 ms |
| 2 MiB | 768–998 | 8.1 ms |

So chunks stopped at 1 MiB. [Read-ahead](read-ahead.md) has what replaced them.
The first version (before commit 9629798) read them on the caller's thread.
Fetching the next chunk on another thread at first seemed to gain nothing, because the benchmark's reader did no work.
With 15 µs of work for each set, standing in for a consumer:

| | No work | 15 µs a set |
| --- | --- | --- |
| on the caller's thread | 663–850 MB/s | 407–491 MB/s |
| fetched ahead | 659–1,054 MB/s | 556–831 MB/s |

Fetching ahead stays. **1 GB/s was reached only when the disk was otherwise quiet**, and "well over" is not shown here.
A reader that saturates the disk raises the median commit from about 0.2 ms to 0.8 ms. What would be next: backlog
reads in huge pages, since this device takes at most 254 pages a request, and a rate limit for when live latency matters more.

## Look-ups by slot

The archive pulls from the log instead of being told of each commit. That keeps it off the commit path, leaves no
order of calls to get wrong, and costs a node without peers nothing. It keeps 16 bytes a set, four of them the start of the root,
which is enough to pick the one set to read for a look-up by root.

A block by id must be checked backwards, and was at first read backwards too. That made every set a lone read, the
first row of the table above. Readers now name their sets first, and the order no longer matters.

Slot summaries reuse the log in a second folder rather than adding a second storage format.
