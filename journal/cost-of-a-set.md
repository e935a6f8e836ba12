# What a set costs the workers

All figures are from a shared 32-core Intel VM with AVX-512, at a load of 20 to 75. "AVX2" is the same machine with `KEELWAY_CPU=avx2`.
One binary's time varies by a third there, so runs were made in turn, and profiles are given as samples at 3,000 a second. "Before" is f078e601.

## The problem, and the limit

The aim was 0.63 of 0.7.0's time for an honest packet, 0.61 for a forged one, and less cost for small sets, where the owner's lock was the limit.

A 32:32 set needs 76 blocks of SHA-256 in 16 lanes. Their 672 rotations and shifts each have one port, and take 217 ns, so hashing takes 16.5 µs and is at its limit.
Loading the lanes takes 2.2 µs, the lone first leaf and the tree's top 2, the erasure code 2.2, the signature 3.3 and one copy 2. That is 28 µs a set, or 365 ns for each of the capture's packets.
A forged packet needs 57 additions of points (1,100 ns) and 29 blocks (450 ns). With SHA-512 and the building of tables, that is 1,700 ns.

| Where the workers' time went, before | Full load | Round load | With hostile seats | 2:2, parity last | Liars' 1:1 |
| --- | --- | --- | --- | --- | --- |
| Samples | 5,820 in 3 s | 16,270 in 3 s | 35,900 in 4 s | 7,220 in 2 s | 22,480 in 2 s |
| SHA-256 | 19% | 16% | 14% | 11% | 6% |
| Signatures with tables | 14% | 4% | 4% | 5% | 6% |
| Signatures without | | **18%** | **12%** | | |
| The kernel | 11% | 9% | 8% | 10% | 11% |
| Waiting for locks | | | 6% | **14%** | **15%** |
| Reviewing shares, and fair queues | | 4% | 5% | | 8% |

The guess had been that the accounts were the limit at full load. They were not: the owner and the shards take about a twentieth there. The large items were elsewhere.

## What was changed

### Smaller tables for many keys

Round load's window has about 670 keys, and the budget had tables for 190. So most of its 50,000 forgeries a second were checked without one, at 6 µs in place of 1.1.
Tables for all would take 32 MB. Now, once 64 keys find no room, all tables shrink to 12 KiB, and then to 6. A check with 12 KiB takes 1.5 to 1.7 µs.
The tables never grow again. That would save an honest set under 1 µs, and would throw away the tables that a start prepares.

It took signatures from 22% of round load's samples to 10%. The price is 3% on every check with a large table, since the combs are no longer constants.

### A guess of the coding

A set with only data had to go quiet for 0.4 ms, and then took four turns at the owner's lock for its search. A set that came in order without loss was worse off than it looked:
its batch brought all data and one parity, which is k + 1 positions, and the try without storing refused that. So it went the slow way, after a wasted loan of the set.

The try now takes a surplus, and a guess: each shard remembers the set of each slot that it recovered last. A wrong guess uses up the set's one try, just as a forgery does, so a liar gains no new work.
A set that has 32 data fragments and missed the try is searched at once.

Data that came in order with gaps of 0.5 ms began a vain search, and woke the ledger, after most packets. A set whose mean gap is over 0.3 ms now waits 2 ms. That delays such a set by 1.6 ms if it has no parity and is not 32:32.

### Less under the owner's lock

A fair queue chose a slot in two passes, and asked each slot twice whether it had room. With 32 slots of 1:1 sets that was 24% of a worker. It now makes one pass and asks only those that could win,
and a turn takes tiny sets in runs. With many accounts, most reviews of the shares are skipped. A fragment looks its set up twice, where it had been four times.

| `cargo bench -p keelway-intake`, µs a set, best pass of two runs | Before | After | By |
| --- | --- | --- | --- |
| 32:32 in order, with loss | 53.1, 53.1 | 52.4, 54.0 | |
| 32:32 spread, 16 slots | 74.7, 73.8 | 65.6, 68.0 | look-ups, and the [sieve's](sieve.md) longer wait. Without that, 74.3 in one run |
| 32:32 data alone | 56.3, 55.9 | 43.1, 42.9 | the guess |
| 4:4 in order | 13.0, 12.9 | 11.4, 11.6 | the surplus |
| 2:2 parity last | 10.4, 10.3 | 8.4, 8.4 | the guess |
| 1:1 parity alone, 32 slots | 6.7, 6.8 | 5.6, 5.6 | the fair queue |

That benchmark copies what it parks, which is 5 µs of a 32:32 set.

| A lone node, one run each | Before | These changes | With the sieve's too |
| --- | --- | --- | --- |
| Round load, cores | 2.53 | 1.95 | 1.43 |
| The same on AVX2 | 2.78 | | 1.92 |
| Full load, cores | 1.27 | | 1.16 |

Bugs [82](bugs/082-small-sets-parity-last.md), [272](bugs/272-tiny-lying-sets-delay-blocks.md) and [941](bugs/941-light-nodes-cost-more.md) have their own runs.
The search for worst cases found the same in its first 26 attacks, before and after: no bound was passed, and no cost but the noisy CPU time rose by over 1%.

## What failed

| Try | Result |
| --- | --- |
| "Multiply by 19 with additions in the signatures' field arithmetic", since Intel's product takes three turns at the one port that multiplies | A first noisy pair showed a gain of 5%. Three more gave 1,171 to 1,243 ns against 1,133 to 1,198. Removed |
| Rows that grow by a thirty-second, to save reallocations | The largest slot then passed the memory that its rows count for. Not committed |
| Turns of 64 leaves | Sets of 32:28 went in pairs, which took attack 21.57 from 50 ms to 51, past its bound. A turn now ends at 32 |
| The sample of sources on the workers' tables, and nothing else | Its forgeries made a light node build and drop tables, which was a third of the pool's time |

## What stands in the way

| `keelway bench core`, ns a packet, least and greatest of two runs' best passes | 0.7.0 | Before | After | Limit |
| --- | --- | --- | --- | --- |
| Honest | 861, 985 | 622, 676 | 641, 648 | 365 |
| Honest, AVX2 | 1,529, 2,527 | 937, 962 | 969, 1,002 | |
| Forged | 2,446, 2,553 | 2,070, 2,123 | 2,179, 2,187 | 1,700 |

**Both aims are missed, and these changes gain nothing on those two captures.** "After" still had the slower multiplication by 19. Honest packets take 0.66 to 0.74 of 0.7.0's time, and forged ones 0.81 to 0.89.

- The forged aim is about 1,500 ns here, which is below the kernels' own time. It needs fewer additions, and so tables that no cache holds.
- Of an honest packet, the first read of its header from memory is 4 to 10%. No other function outside the kernels has 2%.
- A live check of a forgery takes 1.75 µs against 1.1 in the benchmark. A sixth of its samples are on prefetches from 8 MiB of tables.
- `malloc` and `free` are still 3 to 4% of a live worker. A set makes about eight allocations, and the sieve makes more for each batch.
- A tiny set costs 6 µs on one thread, and about 20 among six workers on four cores. They wait for locks, and for lines that another core wrote last.
