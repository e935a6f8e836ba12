# Several proposers on one node

**The problem.** A node was to carry 16 proposers with a block every 50 ms, so a window of 21,249 slots. It refused slots under 100 ms and planned 0.48 MiB for each slot, which would be 10 GiB. In an earlier trial, four hostile proposers cost it a third to a half of the honest blocks.
[Consumers and peers](consumers-with-seats.md) has the other half of this work.

All figures are of `bench/node.py`, with a lone node on eight cores, the dev profile, and the log on a disk that other work shared. The machine was busy, and the packet path was being rewritten meanwhile. So each figure is one run, and only large differences mean anything.

## What a slot's length is

`SlotLength` became a round's length together with its seats, since every user of a length already had one. Each method then had to say which of two things it means. `scale` had served both for bytes and for counts of slots. It is now 2 times for bytes and 128 times for slots at 16 × 50 ms.

- **Seats go by `slot % N`,** and not from the change's first slot. Nothing then needs to know where a change was. A change in mid-round makes two short rounds.
- **The two values are separate step functions.** A first plan kept one list of pairs. With that, a setting that changes the length at a later slot would have undone an epoch's change of seats.
- **Default sizes stop at 200 MB/s.** By "40 MB a round" they would be 4 GiB of memory and 128 GiB of log, and a node that came from 200 ms slots would need a restart.

## Where the search for a missed block's ancestors stops

It stopped at 32 known slots in a row.

| Rule | Outcome |
| --- | --- |
| Keep it | 32 slots are two rounds, so one leader's turn can hide an outage of its seat. A test shows that |
| 32 × N known slots in a row | One empty seat means that there never are so many, and each missed block names every empty slot back to the log's start |
| Only the holes of the block's own seat | A parent may be in any seat |
| **All holes, until the block's own seat has 32 known slots in a row** | Chosen. With one seat it is the old rule |

A seat that was long empty and then names a missing parent still has all its holes named at once. Filling 65,000 of them one by one took 641 ms, and in one pass 47 ms (bug 9820).

## Walking the window

The sequencer walked all slots at each tick, at each new slot, every 5 ms for the cache, and at each block for its children. The tracker looked up thousands of slots in a tree. Now ended slots rest, with their sums and parents kept up, and only a few dozen are visited.

| Build | Round load, 10 s: p99 in ms; cores | Four hostile seats, 10 s: honest blocks; p99 |
| --- | --- | --- |
| Seats, and the owner's accounts by leader | 303; 4.5 | 2,246 of 2,400 |
| Slots at rest, and rows and open slots by leader. The sieve came in between | 13; 3.6 | all; 98 |

With a full window, round load for 70 s gave all 22,400 blocks in 256 MiB, with a p99 of 46 ms and 1.08 bytes written for each. The quiet load for 75 s gave all 24,000 in 187 MiB, with a p99 of 70 ms and 1.23 bytes. That is about 4 kB a slot, where the plan counts 3.

## Who pays

Each account had a free allowance for each slot, and a hostile seat has 1,300 slots. So with several seats, a key's slots share one account in the queues, the pool and the packets put aside.
With one seat each slot still pays for itself. Those shares were tuned and searched for worst cases as they are, and a leader's late block should not wait for its next one. The code is the same, and only `Payers::of` differs. The accounts were not measured by themselves.

A wrong guess was that this would be enough. Over 30 s, the hostile seats still cost 876 of 7,200 honest blocks. One seat left 20 slots a second open, up to the limit of 588. Each open slot adds 40 characters to every cursor, so each event cost 27 kB, and events came faster than the backlog's pace.

| Limit on open slots | Why not |
| --- | --- |
| A lower one for all, against the key with the most | A hostile seat that changes keys every 32 rounds has 37 keys in a window. Each keeps a few, and an honest key's fifth goes |
| One for each seat, oldest first | A burst of early slots in the same seat pushes out an honest block that is under way |
| **One for each seat, of slots that have stalled for a second** | Chosen, beside the limit for all. The next run gave 7,200 of 7,200, with a p99 of 109 ms |

## What is left

- With hostile seats, `Subscribe` has a p99 of 100 to 120 ms, and the API's thread is 75 to 85% busy with long cursors. `Follow` had 32 ms in one run (bug 9821).
- With hostile seats and a `memory-limit` of 260 to 512 MiB, seven of the first eight runs lost honest blocks. In five, the port stopped reading altogether, which was bug 9720. The first guess, that the owner's accounts had become too slow, was wrong. Two others lost 98 of 7,200 and 1,169 of 9,600 on an earlier build of the sieve, and were not traced. With a fix for 9720, one run lost none and one lost 25 of 4,800 (bug 9822).
- A release can't be taught new words. A member of 0.7.0 says that its peers are of a newer release, and they name it as one to upgrade. An observer of 0.7.0 only says that its upstream sent a bad message.

## Walking the window at each segment

Short runs hid a last walk. Each new segment visited every slot six times: for the checkpoint's open slots, ended slots, oldest segment and ids, for the slots that a start leaves unloaded, and for unwanted gaps. Each trim did so once more.
The ledger does that before it tells consumers of the commit that filled the segment. At round load a segment starts 6.5 times a second, so by the slope below, a full window would stall it for 3% of the time.

Resting slots are now indexed by the segment of their first record. These are single runs of `quiet-round:24` on a busy VM, in µs from that commit's being durable until the API had its next range.

| Seconds into the run | 2 | 5 | 9 | 15 | 19 | 20 | 22 | 24 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 107 | 342 | 803 | 937 | 1,251 | 1,445 | 5,686 | 5,123 |
| With the index, and still the walk for unwanted gaps | 78 | 165 | 243 | 377 | 400 | 2,321 | 514 | 457 |

The figures of over 2 ms are probably waits for a core. That last walk went afterwards, and was not timed.

One stays. Once the window has over 262,144 sets, which takes 40 s of round load, each checkpoint lists every complete slot. That is up to 340 kB, so its commit takes two syncs. Listing runs of slots would need a new field.
