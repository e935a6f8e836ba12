# Reading ahead: be told, don't guess

**Problem.** A backlog should go at 1 GB/s without harming live latency. It went at 0.5–1.09 GB/s in
`cargo bench -p keelway-api`, whose log is in perfect order, and at 268 MB/s on a real node.

Every figure here is from a shared 32-core VM that was **never quiet**: load 35–145, and others on the
disk. The same program varied up to eightfold in speed between runs. Bytes read from the disk for each byte
delivered (`/proc/PID/io`) varied little, so that decided.

## What the disk likes

A throwaway program read a file directly, beside a synced 96 KiB write each millisecond. Three
interleaved runs of 0.8 s; the write's median was 0.25–1.1 ms with no reader.

| Reads | GB/s, small pages | GB/s, huge pages | Write p50 with small pages, ms |
| --- | --- | --- | --- |
| 256 KiB, one at a time | 0.31–0.89 | 0.78–1.19 | 0.5–1.5 |
| 256 KiB, three (chosen then) | 0.96–1.66 | 1.40–1.87 | 0.6–1.0 |
| 512 KiB, two | 1.23–1.78 | 1.41–2.10 | 0.7–2.5 |
| 1 MiB, one (before) | 1.00–1.57 | 1.68–3.54 | 0.7–1.2 |
| 1 MiB, three | 1.26–1.55 | 1.88–3.06 | 2.1–32 |

## The wrong guess: more of the same

Commit 67979ba kept guessing from the pattern of reads, with two 2 MiB chunks ahead, in reused huge pages.
On an orderly log it was the fastest thing tried. On a log written by a starved node it was a disaster, and
so was the code before it. Sets are logged as owners recover them but delivered in index order, so one
consumer follows several places in the log at once. Each looked like a long run, and they pushed each
other's chunks out of the cache.

| | Starved node's log: bytes read for each delivered | MB/s | Orderly log: bytes read | MB/s, one run |
| --- | --- | --- | --- | --- |
| guess, 1 MiB ahead (before) | 3.5–3.6 | 120–189 | 1.22 | 803 |
| guess, 4 MiB ahead, huge pages | 7.4 | 118 | 1.18 | 1,031 |
| the same, least recently used first, and a cap on unused chunks | 7.4 | 97 | | |
| the same, with chunks of 1 MiB or 512 KiB | 8.1, 6.6 | 72, 73 | | |
| told by the subscription (b060a0b) | 1.24–1.25 | 360–519 | 1.06 | 821 |

A subscription knows from the metas just which sets it will need. It named them 3 MiB at a time, and
the log sorted them, joined neighbours and read those spans into a shared cache, on three threads.
With groups of 5 MiB the 16 MiB cache overflowed: 1.9–2.2 bytes read for each.

Huge pages went too, although the first table favours them. This VM hands free memory back to its host, and
touching 40 MB of cold huge pages took 291 ms, against 2 ms when warm and 32–39 ms for small pages. Reusing
buffers stays, on weak evidence: 1.12 against 1.19 core-seconds a GB on the orderly log, and 2.40 against 2.07 on the
other, one run each.

## The second wrong guess: a shared cache

A node that had been down for 30 s read its backlog at 450 MB/s, and 2.7 bytes for each delivered. The order of its log looked
like the cause. It was not: a lone node read such a log at 1.15. With the memory share of a node that has peers,
which makes the cache about 2 MiB smaller, the same log gave 2.77, and an orderly one 3.0. Two groups of 3 MiB, in buffers
rounded up to 1 MiB, no longer fitted. Chunks were pushed out before their use, and then read again by guessing.

Tuning the sizes would only have moved that cliff. So since 800ddd8 there is no cache of chunks and no guessing:

- Each reader lists its blobs, and owns what is read for it until it takes it.
- A reader may hold half of what is free of one budget. That needs no count of readers, and a new one always finds room.
- A reader that takes nothing for a second loses what it holds.
- The reading threads check the checksums. So a subscriber needs no queue of batches, where payloads pinned whole chunks outside any budget.

One node with `--memory-limit 448MiB`, which gives about the share of a node with peers, read over gRPC. Three alternating runs
each, at load 17–33. The interleaved log is that of the restarted node in a starved `catch-up` run, and the orderly one a peer's.

| | Before: bytes read for each | MB/s | After: bytes read | MB/s |
| --- | --- | --- | --- | --- |
| Interleaved, one consumer, 3 GB | 2.77 | 404–442 | 1.11 | 1,169–1,416 |
| Interleaved, seven consumers | 3.09–3.19 | 637–728 | 1.12–1.14 | 1,137–1,271 |
| Orderly, one consumer, 1.3 GB | 3.02–3.03 | 470–544 | 1.08 | 1,265–2,034 |
| Orderly, seven consumers | 4.02–4.12 | 557–599 | 1.14–1.15 | 998–1,459 |

The orderly rows are of two trial settings, with batches of 96 KiB: four threads with 256 KiB reads, and eight with 128 KiB.
Those two could not be told apart. Two threads gave 0.89–1.0 GB/s on the interleaved log. Six with 128 KiB were kept, which
leaves as many bytes ahead of a commit as before. Most of the remaining 0.1 is the rounding of a set to whole blocks.

Peers that served a catch-up read about 1.1 bytes for each byte of block, in one run at half scale, against 1.6.

Where the old cache was large enough, it was no slower: 0.84–1.75 GB/s against 1.1–1.4 on interleaved logs. Beside a heavy writer
on the same disk, the new code fell to 0.1–0.2 GB/s and the old to 0.06–0.13.

## Where it stands

**"Live p99 unharmed" is not shown.** With no reader at all it was 15–295 ms on the cores at hand, which hid any effect.

gRPC keeps about 400 KB and a batch or two for each stalled consumer, outside the log's budget. 32 that stalled in a backlog
raised a node's peak by 144–274 MiB with the shared cache, and by 67–80 without it. Batches then went from 512 KiB to 96, which
gives 40–42 at the same speed.

A peer's `Chain` request names its sets too, last first. Hints are sorted before they are joined, so the direction makes no difference.

## Commands

`crates/keelway/benches/reads.py commands`, five runs each, beside another node at full load. Times include
starting the process. These figures are from the time of the shared cache.

| | 4 MB blocks, before | 4 MB blocks | 40 MB blocks |
| --- | --- | --- | --- |
| `tail`, MB/s | 511–606 | 734–796 | 843–873 |
| `tail --json`, MB/s | 330–412 | 549–575 | 618–645 |
| `fetch` from the log, ms | 20–30 | 17–22 | 120–137 |
| `fetch` from a peer, ms | 74–104 | 56–62 | 452–516 |

The run of the old code on 40 MB blocks lost blocks while filling its log, and gave no figure. `tail` now reads
the socket on one thread and prints on another, and `--json` shares its two hashes between two threads. Most of a fetch from a
peer is 81 requests and their checks, in turn, and the default rate limit would allow about 200 ms.
