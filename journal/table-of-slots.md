# One table of slots

## The problem

The log had no index by slot. A binary search of checkpoints found a slot's first record, and a reader walked on from there to its `Closed`, a window's length later. Whatever lay outside that stretch needed a list in each checkpoint:
late blocks, their unfinished tries, late conflicts, far links, and first sets that wait for a parent. Each list had a limit, and then [shelves](shelves.md) for what the limit cut.
Four readers each put those pieces together in their own way. A review traced 22 bugs to this.

## `redb`, tried first

The commit "Try redb as the table of slots" has a backend of `redb` 5.0.1 over the simulated disk, with rows of 256 bytes and an index by parent.

| Trial | Result |
| --- | --- |
| One flipped bit in an open table of 2,000 rows, 1,000 times | 849 wrong answers with no error, 10 panics, 2 errors, 139 harmless. A release build aborts on a panic, and that ended the trial's first run |
| A full disk | After one refused write, reads of old rows fail too, with `PreviousIo` |
| Opening 250,000 rows after a crash | It reads the whole file, 147 MB. Its quick repair was not tried |
| A commit of one row | 62 kB written, and a sync of its own beside the log's |
| Size | 570 bytes a row. An empty table takes 72 KiB, and the smallest log has 64 KiB for summaries |

The first row decides. `redb` checks its checksums when it opens or repairs, and not when it reads. A checksum in each row would catch most of the wrong answers, but not a missing row, and not the panics.
With debug assertions and a cache that held the whole table, all 1,000 flips were harmless, which nearly passed it.
It was not tried for 1,000 light nodes or beside live commits, since it had failed by then.

## Other places for a table

These were reasoned about.

| Option | Why not |
| --- | --- |
| Rows in memory, built at each start | A 16 GiB log of tiny blocks has millions of slots, and an archive takes minutes to read |
| Rows in the summaries' log | It has 1/64 of the limit, and a row is 6% of a tiny block. On a full disk it stops while the main log goes on, so the old search would have to stay as a second way |
| Any second file | The same, and a first start on an old archive has to build it before it can answer |

## The choice: a catalog in the checkpoints

Each segment's index already has every record's meta. All that was missing was which segments to read. So the catalog stores only that, under five keys, and a row is folded from those indexes when it is wanted.

- It shares the commit of its checkpoint. So it adds no file, write or sync, it can't disagree with the log after a crash, and a trim takes it along.
- A span keeps at most eight runs of slots under each key, and fills in holes beyond that. Liars can make a search read more segments, but can't make it miss one.
- A damaged checkpoint is made again from the segment before, catalog included. If that fails too, the search halves the span and goes by the checkpoints that it can read.
- Old logs need no conversion. Two old checkpoints show what lies between them, so the same halving serves.

`Row::note` is now the one fold for the archive's memory, its look-ups on the disk, a slot's versions, `keelway slot` and the summaries.

## What stays

| Part | Why |
| --- | --- |
| The summaries' own log | They outlive the segments by days. It now only stores what `Row` folds, in the same format, so nothing had to be imported |
| The sequencer's latest links and conflicts | A `parent_root` shares a commit with the block that shows it, and the sequencer may not wait for the disk. They are now caches: what they let go is found through the catalog |
| Pages of old holes | A hole has no record. Finding old holes from the catalog would read every segment's index |
| The monitor's descent | It answers on the ledger's thread after each block, from memory |

## What it gained, and what it did not

The review expected 1,300 lines to go. The product's source grew by 29. The catalog, and reading old checkpoints in its place, take as much as the lists and searches did, and the four parts above stayed.
It did make room for the fixes of bugs [95](bugs/095-slow-start-on-many-sets-untried.md) and [523](bugs/523-failover-repeats-old-blocks.md), which add about 175 lines each.

We expected look-ups to get faster. Among tiny blocks they got slower. These are three alternating runs of the `archive` bench with 30,000 slots, in memory, on a machine with a load of about 100. Only 0.6.0 was built with LTO.

| Written by, and read by | One old slot, median | History of all slots |
| --- | --- | --- |
| 0.6.0, 0.6.0 | 4.0, 4.4, 3.5 ms | 7.7, 10.2, 11.3 s |
| the catalog, the catalog | 6.2, 6.6, 6.6 ms | 6.2, 12.5, 9.9 s |
| 0.6.0, the catalog | 8.7, 88.3, 9.2 ms | 14.9 s, cut off by the run's limit of 70 s, 14.7 s |

The cause of the one very slow run was not found. For the rest, the likely cause is that a look-up decodes a whole index where the old one stopped at the block, but it was not profiled.
Among full blocks, a listing should read a slot's one or two indexes in place of the 200 or so up to its `Closed`. That is arithmetic, and was not timed.

| A start with 1.2 million sets in the window, three runs each | Until it listens | CPU time |
| --- | --- | --- |
| Complete slots left unloaded | 0.41 to 0.47 s | 0.62 to 0.70 s |
| And the indexes decoded on the threads that read them | 0.26 to 0.38 s | 0.59 to 0.64 s |
