# Early ranges

**Problem.** A validator could replay a range only after its sync. At full load that gave a p99 of 2.2 to 2.4 ms beside a floor of 0.45 to 0.82, 63 ms with 10 ms flushes, and 1.1 s beside a sync of 1 s.
The ledger's thread was inside the write for most of that time, so it could not even sequence the next set.

Times are in ms, from `bench/compare.py` and `bench/stages.py` on a quiet 32-core AMD EPYC, in runs of 4 to 6 s on a new log. A figure without a range is one run.

## Design

While a follower asks for early ranges, the pool writes every commit, and the ledger's thread only sequences. Undurable sets and `range` events stay in one shared list.
A follower reads it after the log's end, and its gate already drops what it has had. So there is no confirmation event, and nothing new to resume: a list of begun versions says it all.

| Option for who sequences | p50; p99 | Cores | With 20 consumers | Verdict |
| --- | --- | --- | --- | --- |
| The ledger's thread | 0.36; 1.10 | 1.71 | 0.70; 2.6 | kept |
| The worker that recovered the set, if the ledger's lock is free. It also writes to the first consumer | 0.38; 1.36 | 1.55 | 0.62; 3.0 | removed |

The second is the commit "Trial: the worker sequences, and commits overlap on a fast disk". I expected it to win, since it saves a wake-up. It did cut the mean time to sequence from 79 to 37 µs.
But the reader then reads late, and that stage grew from 119 to 198 µs. A liar's proof would also have made the reader wait for the disk. Floods and liars were not timed with it.

**No ring in shared memory was built.** All that it could shorten is "held" below, which is 0.1 ms of both the mean and the tail. The tail lies before the ledger.

| µs: mean / slowest 1% | Floor | Early | Durable |
| --- | --- | --- | --- |
| read | 18 / 20 | 109 / 538 | 146 / 441 |
| recovered | 31 / 31 | 94 / 229 | 117 / 259 |
| sequenced, or submitted | 74 / 325 | 73 / 259 | 260 / 1,149 |
| durable | 256 / 408 | | 358 / 717 |
| handed to the API | 0 / 2 | 9 / 22 | 18 / 76 |
| held | 63 / 70 | 97 / 136 | 108 / 216 |

## What waits for the disk

A record's position is fixed when it is sequenced. One growing commit would pass `log-limit` and need a second buffer of its size. So the log got a queue of closed commits, with their segments and checkpoints laid out ahead.
Trims are released ahead too. Without that, a full log passed its limit while the queue drained, which a test shows.

The queue is first in, first out, while the owner's is fair between slots. So the ledger runs ahead only while there is an early follower, and only into 3/4 of the pool's reserved part.

Two more waits were on the ledger's thread, and are now off it while there is an early follower.

| Wait | Gain by itself |
| --- | --- |
| The seal of an idle log | Not timed. A hung seal would have held up every early range. |
| A segment's file that is not ready | I blamed it for one run at peak load with a p99 of 12.6. Later runs had 3.6 with and without it, and full load showed nothing either. It stays because making a file syncs the folder. After 2 s the ledger waits after all, to learn what is wrong. |

A stalled node used to fall silent, which made clients fail over. With early ranges it goes on talking for as long as memory lasts, and gives no `block`. Hence `log_stalled`.

## Committing less often

While all consumers are early, sets and ranges share a commit for 5 ms. Any other record, such as a `block`, begins one at once. Each row is three runs.

| Gap | p99 | Cores | Bytes written for each byte |
| --- | --- | --- | --- |
| none | 0.75–0.80 | 1.83–1.90 | 2.33–2.34 |
| 5 ms, in turn with that | 0.94–1.22 | 1.59–1.67 | 2.14 |
| 5 ms, later, when new files were no longer filled with zeros | 0.81–0.99 | 1.68–1.71 | 1.05 |
| 2 ms, in turn with that | 0.80–0.91 | 1.67–1.77 | 1.05 |

So the gap saves 0.2 cores and 0.2 bytes for each byte, and costs about 0.2 ms at p99, which I had not expected and have not traced. Without it the target for writes is out of reach. These runs can't tell 2 ms from 5.

## Limits that were set for full load

| Limit | Was | Is |
| --- | --- | --- |
| A step's size | 200 bytes for each µs of the last sync, more for short slots | or twice what arrives |
| The pace of backlogs | 600 MB/s, rising once recovered sets had 250,000 data fragments a second | or twice what arrives |

Both rise only past 300,000 authentic packets a second, and only by sets whose packets pay for them. In virtual time, 112,000 sets of 4:4 a second with a few late ones got 50,485 of 60,000 ranges in time at the old pace, and get all now.
My first version counted every set, so a liar's one-packet sets raised the pace. An existing test caught that.

## Results

| p99 | Target | Measured | |
| --- | --- | --- | --- |
| Early | the floor, and a third of 0.6.0's 2.2–2.4 | 0.81–0.99 beside floors of 0.55–0.89 | missed in two runs of three; a third in none |
| Early, dedicated cores | 0.6 of the sleeping floor | 0.53 | missed |
| Early, 10 ms flushes | 2 | 1.3 and 1.8 | met |
| Early, beside a sync of 1 s | 10 | 1.2 and 1.7, in 167 MiB | met |
| Early, peak load | 2 | 3.5–3.6 | missed. In earlier runs with stamps, a packet waited 1.8 ms on average to be read |
| Early, 3 GB behind | 5 | 70, with a p50 of 0.5 | missed |
| Durable | twice the floor, and half of 0.6.0's | 1.85–2.4 beside floors of 0.45–0.82 | missed. The p50 is 0.77–0.85, and was 1.12–1.31 |
| Durable, beside an early follower | | 2.6, with a p50 of 1.09 | |
| Small blocks in bursts | 3 | 11.7 and 16 | missed. Of a mean of 6.8, reading and recovering take 3.8 |
| Sets of 4:4 at 570,000 packets a second | 25 at 900,000 | 23 | the higher rate was not run on this build |

The durable runs are from before new files lost their zeros. There the ledger's thread is in a write for four fifths of the time, so a set waits for half of one write and then for its own.

A follower that is behind waited because the pool held its whole call during each read: 88 ms to list the log's slots, and then 2 to 6 ms about 25 times a second. Those reads are now an `OldRead`, which runs beside the call.
With 1 GB to read, and timed over the call's first 3 s, p99 is 19 to 24 ms and p99.9 40 to 48. That still misses 5 ms. By reading, what is left is the slot under way as the call starts: its first sets must be looked up,
which waits until the archive has read the log's newest records. On a busy machine, a call that began in mid-slot, so that this slot was not timed, had 15 ms, of which the log's own commits beside the reads took 9.

Overlapping commits on a fast disk, through the pool, made durable ranges slower: 1.26; 2.7 against 1.18; 2.1, for 0.6 cores more. That was with two syncs.

## What the simulator catches

Half of its runs sequence ahead of the disk, and half of its followers are early. Of 200 seeds, these planted faults failed so many.

| Fault | Seeds |
| --- | --- |
| A `block` before its sync | 7 |
| Early ranges for a follower that did not ask | 14 |
| The last range again | 42 |
| No search for an ancestor | 78 |
| A range joined to another version's | 1 |

Random seeds almost never lose an early version in a crash beside an equivocating leader. So `an_early_version_that_a_crash_took_is_not_spliced` scripts that, and fails with the last fault.
No seed showed bug 790, in which a torn set counted as had.
