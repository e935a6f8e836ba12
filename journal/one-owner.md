# One owner, and workers that wake with the load

The threads described here are those of 0.3.0. [packet-path.md](packet-path.md) says what replaced them.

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

## Where it ended

*Fast* is the quietest of three 8-core VMs with AVX-512, which also ran the senders. Rows with a range are three alternating runs of 7 or 8 s.

| Case | Machine | 0.2.0 | Now |
| --- | --- | --- | --- |
| `full`: cores; p99; p99.9 | fast, a1f9755 | 1.30–1.33; 1.3–1.7; 1.7–3.6 | 0.76–0.85; 1.1–1.2; 1.8 |
| The same with `KEELWAY_CPU=avx2` | a slower one of the three | 2.25–2.43; 3.1–5.8; 5.8–20 | 1.59–2.04; 2.2–3.8; 3.5–12 |
| The same | quiet, fc10fe8 | 2.53–2.76; 2.6–2.8; 5.9–6.1 | 1.87–1.93; 3.5–4.0; 7.6–7.8 |
| `data-only`: p99 | the slowest of the three; fast | 4.6; not run | 3.1–3.3; 2.2 |
| `mixed-data-only`: p99 | the slowest | 901 | 113 |
| `late-set`: p99 | fast; the slowest | 111; 156 | 31; 143 |
| `light` with `owners = 1`: threads; cores | quiet; the slowest | 8; 0.098 | 6; 0.111 |
| `bench core`, ns a packet: honest; forged | the slowest | 556–572; 1,896–1,988 | 554–575; 2,044–2,167 |

Half the cores is missed. With AVX-512 the first worker has about 0.72 of 1.08 cores under `perf`, the ledger 0.22 and the API 0.13. Switching tasks is still 13%,
and receiving about a quarter. Without AVX-512, checks of full load's 50,000 forgeries take a quarter: 14 µs each, on cold tables. Huge pages for the tables would be next.

The core is no faster. SHA-256 and the erasure code are 47% of it, and signatures 7%. Next would be to recover first and check proofs against the rebuilt tree,
which would save the 8% that goes on hashing nodes one by one.

A light node wakes for almost each packet, and only a longer nap would halve that. Its p99 ranks higher.

One core (`1-core`) took 0.75 to 0.92 of it, and lost 1 to 4 blocks of 15 at the socket, from the first second on. It then had four sockets, and now has 16. That is not measured.

A test that hung found a race: a step read the window, the host set the tip and submitted, and the step took those fragments as too new. The window is now read for each submission.
