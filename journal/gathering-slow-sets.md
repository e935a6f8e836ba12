# Gathering slow sets in the sieve

## The problem

In the quiet round load, the workers took 0.95 cores for a tenth of peak load's sets. We blamed sleeping and waking, but a profile gave those a tenth of the workers' time. Most was hashing in small groups, and searches for shapes.

With 16 seats, one set takes 3 to 50 ms to arrive. [The sieve](sieve.md) let it go after 0.6 ms, with two or three packets. The others were then proven and stored one by one, and each pause in the data started a search.

## What was tried

Each row is one run of 2 s, on a busy Xeon with AVX-512, beside a run of the first. The figures are the workers' cores.

| A ripe group that spans several batches | Quiet round | Round |
| --- | --- | --- |
| leaves, as before | 0.95 | 1.03 and 1.41 |
| waits for k positions, unless it shows only the first data positions | 0.94 | 1.20, beside the 1.41 |
| **also waits then, until it has paused for five of its own gaps** | 0.66 | 1.02, beside the 1.03 |

**Wrong guess:** that a prefix of the data is rare. Leaders send data first and in order, so nearly every slow set is one, and the second row gained nothing in the quiet load.

The price: a slow set without parity and with under 32 fragments comes later by those five gaps. With such blocks of 2 MB, the p50 was 1.2 and 1.2 ms against 1.0 and 0.9, and the p99 no worse. A set that stays short opens up to 20 ms later.

On an idle EPYC with AVX2, two runs with this and smaller signature tables took 1.15 and 1.19 cores for the whole node in the quiet round load, where it had taken 1.7. The round load took 1.9 and 2.1, from about 3.

## What stands in the way

With [the later changes to a set's cost](cost-of-a-set.md), the quiet round load took 0.89 cores on the Xeon: 0.34 for the reader, 0.25 for one helper and 0.28 for the ledger. `bursts` took 0.50: 0.23, 0.22 and 0.04.

- The helper does nothing but check 50,000 forgeries a second, already in full vectors. Any of them could be a set of 1:1 or a second root. That alone is the whole target of `bursts`, and half that of the quiet round load.
- The reader wakes 4,000 times a second, which is about a seventh of its time. A longer nap would add to each set's latency. Between bursts, the filter could wake it only once 24 packets wait; that was not built.
- Searches are still 30% of the reader's time. A packet gathers only until 1,024 more are parked, which the forgeries bring about in 11 ms.
- Ticketed packets are never parked, so a member gains nothing from this.
