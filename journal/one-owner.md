# One owner, and workers that wake with the load

Figures are from `bench/node.py CASE:SECONDS`, one run each of 4 to 9 s unless a range is given, on a real disk. The *quiet* machine
is a 32-core EPYC VM without AVX-512. It is slow: 0.2.0 took 2.5 cores at full load in one hour and 3.0 in the next. The *busy* one has
AVX-512, and a load of 25 to 110 from builds, which left the node as little as a quarter of the CPU that it asked for.

## The problem

0.2.0 gave each of six threads a share of the sets. All six woke 2,000 times a second, and whatever is node-wide needed a protocol between them:
a cut-off ticket for the oldest set, inboxes for packets that steering got wrong, helpers for a flood at one set. A fair share for each slot would
have been one more. Relays' GSO batches mix sets, so steering would seldom be right any more.

## What was chosen

All sets are in one `Owner` behind a lock, and any worker may take any packet. Oldest-first is then one ordered map, and a slot's share of the
reports' queue is a look-up. The price is the lock, and sets whose fragments cross cores.

## Both sides of three trade-offs

All are in 7a674c1 behind `KEELWAY_TRY_` variables, and 678ffd7 removes them. Quiet machine, `full:4`, before the fixes below.
Each p99 but the first is set by a stall in the first second, so compare cores and medians.

| Design | Cores | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 0.2.0: six owners, steered | 2.52 | 1.2 | 2.4 |
| **One worker, more when it lags** | 1.90 | 1.7 | 17 |
| Two workers always awake | 2.12 | 1.3 | 23 |
| Six always awake, on shared sockets | 3.34 | 1.4 | 5.1 |
| Six always awake, steered by signature | 3.01 | 1.7 | 24 |
| The first worker also sequences, and commits by Linux AIO | 1.76 | 2.6 | 18 |
| 4 sockets in place of 24 | 1.82 | 1.7 | 17 |
| Lone packets wait for 64 checks | 2.01 | 2.0 | 11 |
| Reads every 0.3 ms; every 0.8 ms | 1.91; 1.83 | 1.7; 1.7 | 20; 12 |

- Steering saves a tenth against six unsteered workers, and costs half as much again as waking by load.
- The asynchronous commit saves 7% and adds 0.9 ms, since a finished write waits for the worker's step. It would also have a receiving thread
  read the disk for proofs. p99 ranks above cores, so the ledger keeps its thread.
- Four sockets would ride out a sixth of the stall, for a saving within the noise.

## What went wrong on the way

The first version (74c1589) lost blocks at plain full load on the busy machine, with three cores in use. Once a worker fell behind, each packet
cost more, so it stayed behind. In 0.2.0 a backlog had made packets cheaper. These were found from profiles, and were not timed apart.

| Cause | Fix |
| --- | --- |
| Recovery and the search for shapes ran under the lock | A worker takes the set out, or shares it through an `Arc` |
| `parking_lot` yields when contended, which gives away a time slice | The standard mutex, after 50 µs of spinning |
| One malloc arena, meant to replace trimming, put all threads on one lock that never spins | Removed. Fragments are pooled instead |
| Under backlog 24 random sockets drift apart, and scatter each set over many batches | The socket that lags most is read first |
| A worker that was behind sent whole honest sets through the unverified queue: twice the hashing, two copies | A group of 16 packets has its first checked at once |
| Helpers woke only for a backlog, so a CPU that needs two lived 1.5 ms behind | Workers that are awake take the reads in turn, and stay 10 ms |
| Any one slow step woke a further worker: four were awake, at 2.6 to 2.7 cores against 2.0 with `owners = 2` | The rule uses a moving mean |
| The first second took 5,900 page faults, one worker after another | 4 MiB of buffers are taken at the start, and a backlog wakes all at once |

## A slot's share at the owner

| What a leader can take | Options | Chosen |
| --- | --- | --- |
| Memory. Oldest-first lets a fast flood kill every set young | Drop from the largest slot: forbidden. A fixed cap for each slot: refuses honest bursts | Drops stay oldest-first. While the oldest set is under 150 ms, a slot above the average opens none |
| CPU. One packet of a 1:67 set costs 68 leaves | Only sets with m above 2k wait: built first, but sets left one fragment short can all be completed at once | All recoveries take turns by slot |
| Relaying | Bits in each set's row: 17 bytes more, and no bound under overlaps | One bit for each index of the slot |
| The log, by sets that are dropped and sent again | | 32,768 openings a slot, then only repair |

These were reasoned about, and the chosen ones are held by `shares.rs` and the simulator's search.
