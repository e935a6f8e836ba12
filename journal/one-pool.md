# One pool for sets, and an eighth for the least served

This supersedes the fixed parts of [memory and drops](memory-and-drops.md), and the strict order of [cost for each packet](cost-per-packet.md).
Real runs had a node on four cores and its senders on four more, on a 32-core VM whose other cores and disk were busy. Each figure is one run.

## The problem

Version 0.4.0 had 48 MiB for a member's incomplete sets and 32 for those that wait for the disk. A block whose parity came last was lost at 76 MiB of 512, and so were blocks
beside three syncs of 190 ms. Its queues also gave strict priority by modelled cost, so any error in the model starved an honest slot.

## How large the pool is

| Option | Verdict |
| --- | --- |
| Lend the rows' unused memory | Kept, as the reserved part, but only rows that were never used: freed ones stay in the heap. Alone, it would drop sets at about half of the limit |
| Let every part count its use | Reasoned. There are a dozen parts, most know only their worst case, and none knows what the allocator has kept |
| **Measure the resident size** | Chosen for the rest. It lends every idle part at once, for one read of `/proc/self/statm` each 5 ms, and none while the sets are few |
| Put recovered sets on loan too | Reasoned. They can't be dropped, so a full disk and then many clients would pass the limit |

So recovered sets keep to the reserved part. Past it, sets that have k positions wait unrecovered in borrowed memory, and their claims use the last sixteenth. A quarter was tried first: a liar's claims then took the room that honest recoveries needed.

Peak sizes under floods of incomplete sets and a stalled consumer were 164 and 146 MiB at the smallest limit of 175, and 465 at 512. The first and last ran for 20 s on overloaded shared cores, and lost 13 and 2 blocks of 25. The second had its own cores, and lost none.

## Pages

A loan is real only if the memory goes back to the system, so fragments, witnesses and recovered sets left the allocator. All of these were reasoned, and only the last was built.

| Option | Why not |
| --- | --- |
| Fill a page from the front, and free it with its last piece | one unfinished set pins a page |
| Runs of the system's 4 KiB pages | a fragment takes 2 KiB, and a 4:4 set twice its size |
| Any mix of sizes in a page | fragments break up the runs that sets need, and wander through cold memory |
| **192 KiB pages, each cut into one multiple of 1,536 bytes** | Chosen. Buffers start at a sector, so a later version can receive into them and write the disk from them |

Workers fault pages in before they take the owner's lock. That was not timed by itself. A set's bookkeeping, about 1 kB, is still on the heap.

## Turns

Shares by packets alone would halve an honest relay's upload beside one liar, or let saved-up work through. So seven eighths of the service keep the old order, and one eighth goes to the waiting slot that has had the least.
It is counted in cost and not in turns, since a liar's batches are larger. A rule without state, that any slot under its eighth goes first, would let 55 fresh slots take 25 ms at once.

## What each change gains

They were built together. Where the last column names a planted fault, that change alone was taken out and its test in virtual time failed.

| Change | Real node, before and after | By itself |
| --- | --- | --- |
| One pool, with the loan | parity last: 0 of 5 blocks; 5 of 5, p99 5 to 10 ms, at 117 MiB | `sets-borrow-no-memory` |
| Held bytes don't raise the price of room | three syncs of 190 ms: 5 to 7 of 9; 9 of 9, and with syncs of 1 s too | `a-slow-sync-makes-a-slot-dear` |
| The shared eighth | the dearer slot: 3 to 8 of 8, over 50 ms; 8 of 8 at 13 and 16 ms | `the-cheapest-slot-starves-the-others` |
| More data alone is no urgent claim | a slow set costs 2 claims, where it cost up to 32 | `a-claim-for-each-fragment` |
| A check that opens a set is paid back | 4:4 sets: 2 of 6; 6 of 6 at 26 and 41 ms, and 64 on AVX2 | `checks-that-open-sets-are-not-paid-back` |
| A set in memory costs no disk read | | scattered sets are released at over 4,500 in 50 ms, and not under 1,500 |
| A backlog's waiting events count | with the eighth, the search's `5008` fell from 333 ms to under 50 | not run alone |

After the refund, 500,000 forgeries a second in groups of 1, 2, 8 and 16 cost no block. The p99 was 13, 14, 11 and 6 ms, against 11, 10, not run, and 7 on 0.4.0.

## A small queue had been hiding a lack of CPU

Honest 2:2 sets beside a liar's 3:1 at 237,000 packets a second kept 8 blocks of 8 on 0.4.0, at 583 ms, and only 1 or 2 with the pool. The full queue of reports used to turn the liar away before the workers spent time on it.
Now they took every set, spent a quarter of their time waiting for the owner's lock, and the kernel dropped half of all packets. So the sockets got the rule of the other queues: as the wait there grows, slots with few packets for each set open no new ones.

The first tries lost honest blocks without any drop at the socket. We blamed the sockets' fullness as a noisy measure, and replaced it with the growth of the wait, which did not help. The ledger was halving a slot's packets a moment before a worker halved its sets.
With that mended, the same input keeps every block at 91 ms, and honest 4:4 beside 5:1 does at 109 and 113, where 0.4.0 had 648. Honest 32:32 beside 1:1 had 59 ms before the mend, against 36.

## What is left

- Floods of incomplete sets cost more now that more of them are kept: p99 of 14, 24 and 41 ms in three cases where 0.4.0 had 6, 3 and 3. Two longer runs had 104 and 221 ms. Page faults are the guess; all five came before workers faulted pages in early.
- The search's `73`, a large saved-up slot, rose from 1 to 54 ms, probably since all of it now fits.
- Full load in 2:2 sets with parity last loses blocks to a sync of 1 s, because its reports pass the reserved part.
- A dear slot's packets are turned away when reports fill a quarter of the reserved part, even if memory is free.
- The paces still model a consumer, so tiny sets beside a liar's wait up to 2.4 s in the search. Cheaper events are the cure.
