# Consumers and peers with several seats

With one seat, a block's link to its parent says that the slots between were skipped, and a count of slots stands for a time. With 16 seats at 50 ms neither holds. A model read each place that relied on either, and then ran the testnet and the simulator with seats.

## History

History took an empty slot for skipped once 32 blocks came after it. With 16 seats that is two rounds, all of other seats. So one seat's outage, or a seat that lagged by 140 ms, was passed over in silence. That is a wrong answer.

| Option | Why not, or why |
| --- | --- |
| Multiply each count by the seats | 512 blocks of other seats still say nothing of an empty one |
| Judge each seat wholly by itself | A parent may be in any seat. On a chain that is one line through all seats, an outage would be named in only one of them |
| **Witnesses by seat, and gaps in all seats below a missing parent** | Chosen. It is the rule that `Ancestry` has, and with one seat it is the old rule |

A seat may stay empty for good, and the call would then read to the tip. It now stops 256 rounds past the range, and names that seat's slots as gaps. So an empty seat gives a gap in each round. We found no honest way to say less: an empty seat looks just like one whose blocks nobody in reach has.

The first thought was to wait for every seat, so that the answer never depends on where a range ends. One empty seat would then make every call read 4,096 blocks. It waits only for the seats that have an empty slot in the range.

The simulator then found that History can give a block after later ones of other seats. The log could not read it at its turn, so it was named as a gap, and then came before its child. With one seat the child is the next block, so this never showed. To sort it, History would have to hold back a round of blocks, and a parent can be further back than that. So order is promised within a seat, and the simulator checks that.

## Cursors

A cursor kept 96 runs of slots, and twice that at this load. An empty seat makes a run in each round, so that was under 10 s.

| Option | A cursor with one empty seat, by calculation |
| --- | --- |
| Scale the limit like other counts, to 12,288 runs | 33 kB. Any chain that skips slots gets there in the end, and each range carries a copy |
| **Keep the runs of the newest window, and at least the old number** | 4 kB, and short again once the seat is led |

A cursor also kept three chains, by which another log leaves out the blocks that it has forgotten. The other seats' blocks would all have come again with `maybe_had`. It now keeps two more for each seat, and one page of the log serves all of them.

## Leading

`MayLead` said yes only if the key led the tip, which by the clock is always seat 0. The default parent was the newest block of any seat, so the seats would have forked each other in every round. Both now go by seat.

## Repair

Four nodes ran a tenth of the quiet round load, and one was wiped after 36 s. On a machine that was fully busy, it had fetched about 1,500 of 11,500 blocks after 29 s.

Our first guess was the pace of requests. But a profile showed that over half of a member's CPU went on building and walking the view of 21,000 slots, once for each step. Steps followed each other at once, on the thread that also carries requests. A connection has one request in work at a time, and that needs several turns of this thread at both ends. So each block cost several whole steps.

The next step now waits 3 µs for each slot past 4,096, which is 51 ms for a full window. The ledger's thread also reads the slots in one pass, and the owner's lock is let go every 512 slots. These are one run each, side by side on ten cores each. The three changes were not measured apart.

| | Catching up | Cores of the worst node | Delivery at p99 |
| --- | --- | --- | --- |
| Before | 11.5 s | 1.0 | 33.8 ms |
| After | 5.1 s | 0.77 | 32.8 ms |

The wait makes repair of a lost fragment later, and that run had no loss. The real fix is a view that is kept between steps, which is [bug 9860](bugs/9860-repair-walks-the-whole-window.md).

A poll covered 16,384 slots, or 45 s behind the tip. It now covers 45,056, and a node that needs more than the 24,576 of one answer asks again. One seat keeps the old limit, since 0.7.0 refuses more.

Later a second cause turned up: peers priced a poll by its slots, which left transfers little time ([bug 9923](bugs/9923-polls-leave-history-no-time.md)). The figures above are from before that fix.

## Left as it was

A follower's list still has 32,768 entries, which is the 100 s that 16 seats need. The fill's plain runs were [bug 9861](bugs/9861-fill-takes-one-seats-outage-for-many.md).
