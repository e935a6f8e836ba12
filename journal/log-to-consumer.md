# From the log to a consumer

**The problem.** `Follow` read old blocks at a third of `Subscribe`'s speed. A burst drained through `tail` at 50 to 65 µs a set. With hostile seats, the API's thread was mostly busy with cursors.

**Method.** Backlogs are a lone node's log of 800 MB in 40 MB blocks, in memory, read to its end by the commands. "AMD" is an idle EPYC virtual machine with AVX2, where old and new ran in turn, three times each. "Intel" has AVX-512 and a load average of 50 on 32 cores, so only its CPU times mean much. "Before" is f078e601.

| AMD | Before | After | Target | Limit |
| --- | --- | --- | --- | --- |
| `Follow` reads old blocks, MB/s | 740–940 | 1,610–2,090 | 2,000 | about 2,700, by the API's thread |
| The same on a restarted node | 330–370 | 900–1,540 | | |
| `Subscribe` reads them | 1,790–2,660 | 1,650–2,190 | | the same |
| `tail --json`, with two cores or more; with one | 570–650; 590–650 | 1,080–1,420; 680–730 | | 1,550, by the block's hash |
| `late-28mb`, p99 in ms | 20–36 | 23–47 | 10 | 9, by the API's thread |
| `bursts` through `tail`, p99 | 9.6–13.9 | 9.2–14.9 | 3 | |
| `round-hostile` for 10 s, p99 of `Subscribe`; of `Follow` | 74 | 7.4–8.7; 4.5–5.5 | 6 | |

There were two series of runs. In three of the second's six runs the host took much of the CPU, and they are left out above. In those, the old build gave 230–300 MB/s to `Follow` and lost blocks in `round-hostile`. The new one gave 1,720 MB/s, 53 ms in `late-28mb`, and 115 ms in `round-hostile`, where its `Follow` run lost 138 blocks at the socket.
The last row's gain is mostly from the work on the packet path and the sequencer of the same days, since the time until a set was logged fell with it. The last three rows lack the newer commit path. With it, one run on Intel gave 42 ms in `late-28mb` against 32 before, and 12.0 in `bursts` against 14.5.
On a member of three at full load, on Intel, `Follow` read 1,600 and 1,650 MB/s, and `Subscribe` 1,920 and 1,950.

## Old blocks for a follower

`Follow` already read ahead, so the first guess, that it waited for the disk, was wrong. Each batch of 96 KiB made a round trip to the pool, which costs two wake-ups and overlaps with nothing. Each block also began its reading ahead anew, so small blocks had none.

Now one `SetReader` serves followers, History, fetches and peers, and can be asked not to wait. A follower looks up 64 blocks in one turn on the pool, and names all their sets. It then gives them from memory, and goes to the pool only when a read has not come.
A subscription keeps its own list of what comes next, since it goes by the log's order and not by slot. Both lists feed the log's one read-ahead.

| Change, by itself | Gain |
| --- | --- |
| Old ranges from memory | AMD: 740–890 MB/s to 1,680–2,090 |
| That, looking up 64 blocks, and reading through gaps of up to 16 KiB | Intel, 22,000 small blocks from disk: 110–126 µs an event to 29–30, and the API's thread from 19 µs to 6. The three were not timed apart |
| A thread of the pool wakes the other readers | Those wake-ups were 13% of the API's thread on Intel. Not timed by itself |
| A send buffer of 512 KiB while behind, in place of 128 | None: 1,240–1,960 MB/s on AMD. Dropped |
| Batches of 224 KiB, in place of 96 | None: 1,580–1,920 MB/s, and `late-28mb` the same. Dropped |

**A restarted node was far slower, and no benchmark showed it.** A set from before the last start or reload has its signature checked again as it is read. That took 45 µs with dalek, and held every reader to 330–500 MB/s. It now uses a table for the leader, at about 10 µs: 1,380–1,540 MB/s on AMD.
Checking only a block's last set, and trusting the chain of roots, would be quicker still. But that is a weaker check, and peers are given these signatures.

## Bursts through the commands

JSON hashes each byte twice, for its range and for its block. That was 41 of the 50 µs that a set took on Intel. A block's hash is one chain of rounds, so 20 µs a set is its limit on both machines.

| Design | Result |
| --- | --- |
| Both hashes interleaved in one SHA-NI kernel, and a second thread that prints | Intel: 32 µs for both, in place of 41, since its SHA unit is bound by throughput and not by latency. 43 µs a set in all. The kernel was not kept, and not timed on AMD |
| **Ranges side by side on vector lanes, and blocks on a second thread** | AMD: 570–630 MB/s to 1,180–1,340, which is 24 µs a set |

The lanes need 16 ranges, so the commands take up to four batches that have already come. Holding those made the allocator give its pages back and fault them in again. On AMD, that cut plain `tail` from 2,400 MB/s to 1,800, and JSON on one core from 620 to 510. So the two commands now set glibc's thresholds.

## Cursors with seats

The bug's file blamed copying, and proposed one cursor for each batch. A profile of a recorded minute with four hostile seats said otherwise. The cursor grows to 5 kB, but copying it was a tenth of the API's time. 35% went to writing its endings anew, twice for each block, and 23% to searching under each of its 256 debts at each block.

Now the endings' bytes are kept until they change, the long list of slots without a block is kept apart, and only some endings sweep the debts. The API's thread went from 27 µs an event to 10.5 on Intel. The text is as it was, so no client or stored cursor is affected, and every event still has its own.

The same profile showed the writer of summaries visiting all 21,000 open rows for each timer record and each conflict. It no longer does. That was not timed by itself.

## An overtaken follower

Bug 9025 asks that a follower get every block that an equally slow subscriber gets. The two now skip by one rule: a subscriber also takes a head start when a trim has only cut into its block. At 0.3 and 0.5 of the chain's rate it finishes 41 and 94 of 200 blocks, where it finished 32 and 85.

That does not make the two sets equal, and nothing can. Eight subscribers at 0.3 of the rate, which began one set apart, together finished 93 different blocks. A follower at that rate can read 60. A head start for a follower that finds its next slot trimmed was built too, gained nothing (52 blocks against 56), and was dropped.

## What stands in the way

- **`late-28mb` did not move,** even with the sequencer's pace raised tenfold. During a burst the API's thread is three quarters busy, at about 19 µs a set on Intel. Reading the set from memory that no cache holds takes 5.5 of those. The kernel takes 3.3 to zero the socket's pages, 1 to copy, and 2 to wake the consumer.
  So one socket can't carry 28 MB in under 9 ms. Writing straight from the log's buffers would save only the 1 µs, and would let a stalled consumer pin them, so it was not built. 10 ms needs memory that the consumer maps.
- **`bursts` through `tail` did not move either.** The Rust client alone had a p99 of 4.6 to 10 ms in the same runs, with syncs of 1.4 to 2.7. The largest block has 160 sets, whose hash takes 3.2 ms, and the ranges of the next block wait behind its line.
- **The API's CPU under live load is unchanged:** 0.13 to 0.15 cores at peak and round load on Intel, where sending alone needs about 0.07, and 0.27 to 0.29 with hostile seats on AMD. The cheaper cursors show only once the window has filled, which takes a minute. No run at full rate was that long.
