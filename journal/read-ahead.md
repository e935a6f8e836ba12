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
| 256 KiB, three (kept) | 0.96–1.66 | 1.40–1.87 | 0.6–1.0 |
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
| told by the subscription (kept, b060a0b) | 1.24–1.25 | 360–519 | 1.06 | 821 |

A subscription knows from the metas just which sets it will need. It now names them 3 MiB at a time, and
the log sorts them, joins neighbours and reads those spans on three threads. Fetch by id does the same.
With groups of 5 MiB the 16 MiB cache overflowed: 1.9–2.2 bytes read for each.

Huge pages went too, although the first table favours them. This VM hands free memory back to its host, and
touching 40 MB of cold huge pages took 291 ms, against 2 ms when warm and 32–39 ms for small pages. Reusing
1 MiB buffers stays, on weak evidence: 1.12 against 1.19 core-seconds a GB on the orderly log, and 2.40 against 2.07 on the
other, one run each.

## Where it stands

**1 GB/s is not held, and "live p99 unharmed" is not shown.** `cargo bench -p keelway-api`, three rounds at load 37–43:

| | |
| --- | --- |
| Backlog over gRPC, alone | 0.60, 0.87, 1.01 GB/s |
| The same beside 100 MB/s of commits | 0.61–0.96 GB/s |
| In process, 0.2 GB and 1.8 GB | 0.71–1.17 and 0.59–0.98 GB/s |
| Commit to a live consumer, p99, without and with that reader | 4.8 and 11.7; 5.4 and 17.7; 2.6 and 2.4 ms |

`keelway testnet --nodes 1 --load full --attack backlog-reader` gave 186–516 MB/s in five runs at load 34–48, and
the code before 113–614 in three. Above a load of 115 both gave about 55 MB/s, which is less than live traffic:
a consumer that fell behind then stayed behind. In those runs the machine decided, not the code.

On an orderly log the node's samples were 41% in the API thread (gRPC's copy, then the socket's), 30% in the
thread that checks checksums, and 29% in the reads. The API thread, at 0.6 core-seconds a GB on the busy machine, is
the next limit. Batches of 64 to 256 KiB, a 1 MiB window and 64 KiB frames were tried, and drowned in the noise.
Next: repeat all this on a quiet machine, with one 1 MiB read at a time and with huge pages that are faulted in once and kept.

## Commands

`crates/keelway/benches/reads.py commands`, five runs each, beside another node at full load. Times include
starting the process.

| | 4 MB blocks, before | 4 MB blocks | 40 MB blocks |
| --- | --- | --- | --- |
| `tail`, MB/s | 511–606 | 734–796 | 843–873 |
| `tail --json`, MB/s | 330–412 | 549–575 | 618–645 |
| `fetch` from the log, ms | 20–30 | 17–22 | 120–137 |
| `fetch` from a peer, ms | 74–104 | 56–62 | 452–516 |

The run of the old code on 40 MB blocks lost blocks while filling its log, and gave no figure. `tail` now reads
the socket on one thread and prints on another, and `--json` shares its two hashes between two threads. A peer serves a
block backwards, which made every set a lone read; chunks now double in that direction too. The rest of a fetch from a
peer is 81 requests and their checks, in turn, and the default rate limit would allow about 200 ms.
