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
