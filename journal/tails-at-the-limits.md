# The tails at the limits

Where a lone node's time goes under the loads that it handles worst, before and after the work on them. [The earlier table](where-the-time-goes.md) has the calm loads, and says how the limit is measured.

## Before

**Method.** `bench/stages.py` with the AVX2 path, on an idle EPYC virtual machine. The node has eight cores. Runs took 4 to 10 s, three of each build in turn.
The host took about 40% of the CPU during four of those six, so each build has one quiet run. Cells are in µs, as *mean of all sets / mean of the slowest 1%*, for 49069779.

| Phase | The set is | Full load | Bursts | A late set frees 28 MB | Huge blocks and liars | Peak flood | Early copies | Four hostile seats |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| until read | waiting for a worker | 147 / 277 | 129 / 142 | 152 / 158 | 334 / 1,858 | 368 / 2,093 | 391 / **3,617** | 185 / 330 |
| until recovered | computing | 128 / 278 | 111 / 94 | 127 / 116 | 351 / 750 | 273 / 392 | 374 / 701 | 289 / 605 |
| until its commit begins | waiting for the ledger or the last commit | 318 / 879 | 198 / 403 | 1,592 / **7,975** | 1,002 / 2,772 | 501 / 1,524 | 358 / 940 | 515 / **2,136** |
| until durable | on disk | 447 / 793 | 597 / 442 | 694 / 474 | 707 / 1,137 | 597 / 1,409 | | 441 / 1,140 |
| until the API has it | behind earlier bytes for its consumer | 24 / 156 | 1,287 / **3,949** | 6,411 / **15,989** | 667 / **6,070** | 151 / 391 | 630 / 1,109 | 127 / 530 |
| until held | being sent | 112 / 251 | 133 / 132 | 254 / 128 | 135 / 124 | 160 / 812 | 139 / 857 | 132 / 406 |
| p50 | | 1,147 | 2,323 | 7,971 | 2,689 | 1,912 | 1,773 | 1,560 |
| p99 | | 1,916 | 4,984 | 24,335 | 10,449 | 5,049 | 5,855 | 3,896 |
| p99.9 | | 4,139 | 5,468 | 25,449 | 16,681 | 8,477 | 8,387 | 7,308 |
| p99 of ac700273 | | 2,043 | 4,363 | 27,129 | 277,295, and 25 of 27 blocks | 4,721 | 18,476 | 6,424 |
| Limit at p99 | | 600 | 2,000 | 10,000 | 600 | 600 | 600 | 600 |
| Cores | | 1.57 | 0.64 | 1.34 | 2.88 | 2.88 | 3.42 | 2.53 |

The limit is the floor's p99, which was 490 to 950 µs, plus the bytes that one late set frees at 3 GB/s. That is the speed of a Unix socket here. The stamps skip the disk for a case whose name begins with "early", so that column's sync is in its next row.

**What it says.** The node uses under half of its cores, so the slowest sets wait. They wait in three places:

- After a late set, behind the bytes that it freed. Those move at about 1.1 GB/s.
- In a flood, unread, while the workers take turns at locks.
- Beside hostile seats, for the ledger.

**The disturbed runs say more.** While the host took the CPU, both builds gave **no block at all** in the peak flood (0 of 25) and beside early copies (0 of 20), and packets lay unread for 4 to 5 s. The node got 2.1 to 2.6 cores, where the quiet runs took 2.6 to 3.9. So a node that falls behind gets slower, and loses a part of every block.

## After

**Method.** As before, with three runs of ac700273 and of c04a736e in turn, of 5 or 8 s each. [Performance](../docs/performance.md#method) has the commands. The host was quiet in all six.
The phases, p50 and p99.9 are in µs, from the run of c04a736e with the middle p99. The rows below them have every run, in order. All blocks came, except where a cell says otherwise.

| Phase | Full load | Peak load | Peak flood | Forgers who adapt | 16 seats | Four hostile seats | Huge blocks and liars |
| --- | --- | --- | --- | --- | --- | --- | --- |
| until read | 143 / 248 | 184 / 426 | 331 / **2,346** | 348 / **1,600** | 153 / 209 | 201 / 280 | 371 / 301 |
| until recovered | 113 / 185 | 224 / 615 | 219 / 442 | 279 / 826 | 190 / 262 | 330 / 465 | 360 / 437 |
| until its commit begins | 310 / 732 | 341 / 1,768 | 452 / **2,660** | 433 / 1,354 | 434 / 1,303 | 679 / **3,031** | 969 / 774 |
| until durable | 431 / 707 | 438 / 1,146 | 518 / 2,002 | 474 / 918 | 474 / 834 | 566 / 1,382 | 660 / 501 |
| until the API has it | 23 / 115 | 84 / 294 | 126 / 403 | 107 / 280 | 104 / 312 | 153 / 647 | 816 / **24,056** |
| until held | 110 / 168 | 113 / 129 | 130 / 180 | 125 / 158 | 139 / 657 | 127 / 168 | 142 / 150 |
| p50 | 1,107 | 1,320 | 1,675 | 1,660 | 1,438 | 1,938 | 2,389 |
| p99.9 | 2,735 | 6,353 | 11,930 | 6,481 | 4,932 | 7,748 | 30,344 |
| p99 in ms, ac700273 | 2.1, 1.7, 1.6 | 2.9, 2.2, 2.8 | 3.8, 4.5, 4.4 | 8.7, 8.1, 13.2 | 2.8, 2.6, 2.6 | 4.8, 4.6, 4.9 | 215 (25 of 27 blocks), 8.9, 9.3 |
| p99 in ms, c04a736e | 1.8, 1.7, 2.1 | 2.3, 2.7, 3.2 | 3.7, 5.2, 4.2 | 3.9, 4.8, 3.6 | 2.8, 2.6, 2.8 | 4.8, 4.5, 4.1 | **19.8, 12.2, 21.8** |
| Cores, ac700273 | 1.38, 1.31, 1.40 | 1.66, 1.70, 1.80 | 2.26, 2.23, 2.40 | 3.11, 3.05, 3.07 | 1.77, 1.73, 1.76 | 2.77, 2.48, 2.58 | 3.14, 2.79, 2.84 |
| Cores, c04a736e | 1.48, 1.38, 1.38 | 1.83, 1.83, 1.80 | **3.22, 3.20, 3.19** | **4.55, 4.69, 4.63** | 1.77, 1.72, 1.80 | 2.81, 2.74, 2.82 | 2.79, 2.72, 2.93 |

The floor's p99 was 440 to 820 µs. With huge blocks, the pool's threads took 0.16 cores, against 0.43 to 0.49. In the peak flood they took 0.08, against 0.02.

The next cases have no table of phases. All but the first are from a second series, on another VM of the same kind, and every block came.
A * marks the run in which the host took CPU away (19 core-seconds in 44 s). It took 9 in the third run of c04a736e.

| Case | p99 in ms, ac700273 | c04a736e | Cores, ac700273 | c04a736e |
| --- | --- | --- | --- | --- |
| `peak-flood-no-rights:4` | 38, 31, 41 | 23, 22, 19.5 | 5.38, 6.50, 5.97 | 6.10, 6.09, 6.22 |
| `early-copies-start:3` | 31*, 25, 12.3 | 10.5, 3.6, 12.5 | 4.67*, 4.76, 4.00 | **5.35, 5.51, 6.00** |
| `false-trees-start:3` | 12.5*, 10.5, 35 | 15.9, 13.6, 10.5 | 4.11*, 3.73, 3.77 | **6.61, 6.65, 6.42** |
| `huge-blocks:8` again | 2,032*, 11.0, 11.8 | **21, 15.4, 11.5** | 3.31*, 3.10, 2.84 | 2.91, 2.74, 2.84 |
| `late-huge:4`, through `tail` | 106*, 113, 103 | 34.5, 31.9, 31.2 | 1.70*, 1.71, 1.62 | 1.71, 1.65, 1.66 |
| `bursts:4`, through `tail` | 9.6*, 10.6, 8.1 | 4.1, 4.6, 4.7 | 0.65*, 0.71, 0.55 | 0.62, 0.64, 0.73 |
| `lone:4`, through `tail`, p99.9 | 5.0*, 3.3, 3.7 | 5.0, 4.1, 2.6 | 1.50*, 1.49, 1.51 | 1.57, 1.57, 1.57 |

### What got worse

- **The usual run with huge blocks is slower.** Its p99 is 11.5 to 22 ms, where four runs of ac700273 had 8.9 to 11.8. The slowest sets wait 7 to 29 ms between the sync and the API. The cause was not traced. No run collapsed, as two of ac700273's six did.
- **A flood takes one to three more cores,** since spare cores now [check forgeries](pressure.md). That halved the p99 beside forgers who adapt. It gained nothing in the plain peak flood.
- **A lone node holds about 45 MiB more,** for its [larger ring](skipping-slots.md#what-it-costs). With `late-huge` it holds 74 MiB more, as the [cache](freed-sets.md) also borrows.
- Without the kernel's filter, the peak flood's p50 rose from 2.3–2.5 to 2.8–3.0 ms.

### The targets

They are for the worst of five runs through `tail`. These are three runs, and the first two rows are through the testnet's consumer. Times are p99 in ms.

| Case | Target | Worst run | Met? | What stands in the way |
| --- | --- | --- | --- | --- |
| Forgers who adapt, from the flood's first packet | 10 | 4.8; with 500,000 bogus keys a second on top, 15.9 | Only without the bogus keys | The flood's start leaves a backlog, as [pressure](pressure.md) takes 10,000 packets to see. That wait was not measured by phase. |
| Four hostile seats of 16 | 6 | 4.8; with heavier liars, 26 in earlier runs | Only with the testnet's usual liars | [One thread](hostile-seats.md#what-stands-in-the-way) applies, writes and announces in turn. An honest set waits for two commits that hold hostile sets. |
| Blocks of up to 60 MB, with sets over a slot late | 20 | 34.5 | No | [The API's thread](freed-sets.md#what-stands-in-the-way) hands over about 1.1 GB/s under load, where the socket carries 3. |
| Short slots, late sets and restarts | 8 | 13.9 in [earlier runs](freed-sets.md#where-the-time-went). It was not retaken, since the case needs 5 s | No | The same thread. |
| Blocks of a few MB in bursts | 4 | 4.7 | No | The same thread takes 2.3 ms for 5 MB, and `tail` must then hash them. |
| Full load, p99.9 | 5 | 5.0; through the testnet's consumer, 6.7 | At the edge | The slowest sets wait for the last commit and for their own sync. |

Past its CPU, a node was to finish 0.8 of the blocks that its CPU allows. That [holds](skipping-slots.md#real-nodes) from about 0.55 of the CPU that it needs. Below that, its port has too little room for one block's backlog.
