# Which keys get a table

The window tables described here were later replaced: see [signature-combs.md](signature-combs.md).

## The problem

A key's table is 222 KiB and cuts a check from 4 µs in a batch, or 40 µs alone, to 1 to 3 µs. A forger
chooses which of 167 keys to name, and 2,500 small nodes must fit one machine. So tables can be neither
built for every key nor left to a plain least-recently-used cache, which would build one at almost every miss once the
keys don't fit. Figures are from the busy machine of [signature-checks.md](signature-checks.md).

## The rules

| Rule | Why |
| --- | --- |
| The first table takes 64 checks of one key within a second | A light node holds at most the base point's 129 KiB |
| Later ones take 16 | Between the break-even for lone checks and for batches |
| A new table takes the memory of one idle for 300 ms | Leaders in turn use two tables, with no new page faults |
| With the budget spent, a busy table yields only after 512 misses in a second | Building stays a small share of what the misses cost, and the real leader still gets in |
| The 4.1 MiB base table comes with 16 key tables and a budget of 40 MiB, a row a call | Only a flood repays it |
| A call starts no table after 100 µs of building, and no thread waits for another's | Bounds the stall |

Tables are read through a snapshot, one lock and one reference count a batch. Memory stays at its
high-water mark after a flood, within the budget.

| Forged checks, batch 64, µs a check | IFMA | AVX2 |
| --- | --- | --- |
| All 167 tables | 0.96 | 4.5 |
| The same from a fresh state, over 200,000 checks | 1.34 | 7.2 |
| 16 MiB budget: 73 tables | 3.3 | 20 |
| No key tables | 4.0 | 29 |

So AVX2 holds 53,000 checks a second in 0.24 cores, and in 1.5 cores with no key tables at all.
The longest call for a lone honest check, which includes building, was 0.32 ms on IFMA and 0.97 ms on AVX2.

## Huge pages lost

A flood reads all over 40 MiB, so the first version (69668bd, 877517f) kept tables in one mapping with
`MADV_HUGEPAGE`. Nine interleaved runs each:

| | Batch 8, least | Batch 64, least | Fresh, least | Longest call, median of the runs |
| --- | --- | --- | --- | --- |
| Huge pages | 812 ns | 814 ns | 1,136 ns | 5.3 ms |
| Ordinary pages | 888 ns | 838 ns | 1,328 ns | 1.3 ms |

A second series gave 7.5 ms against 1.3 ms for the longest call. A stall of 5 ms on a receiving thread is the
whole latency target, and costs more than a tenth of a check saves. d41ce44 removed the mapping and its `unsafe` code.
Huge pages may gain more on bare metal, which was not measured.
