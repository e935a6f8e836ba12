# Honest sets beside hostile seats

## The problem

An outside load with four hostile seats of 16 had a p99 of 13 to 94 ms on eight AVX2 cores, and sometimes lost blocks. The aim is 6 ms. The limit is about 1: a floor of 0.5, and one commit that is under way.
`round-hostile` had 3.9 ms in a short run, so we changed the testnet for these runs only, in two ways:

- **Full:** the seat that finishes no set sends eight times its share, or more. That fills the default memory in 7 to 14 s.
- **Bursts:** that, and each hostile block comes within 5 ms, with two or three times as many 1:1 sets.

A throwaway guard timed every turn at the locks by its caller, and each part of the ledger's step. The testnet's own consumer subscribed, so the times leave out `tail`.

## Where the time went

Bursts, at half of round load, on 16 cores of a busy machine. Times are in ms.

| | Unread | Recovery | Until submitted | Disk | API | Consumer | Ranges in a commit, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The mean set | 0.2 | 0.4 | 1.6 | 0.9 | 0.5 | 0.2 | |
| Sets near the p99, before | 0.6 | 1.2 | 6.6 | 2.4 | 1.1 | 0.3 | 350 to 360 |
| The same, after | 0.7 | 1.1 | 4.6 | 1.9 | 0.8 | 0.4 | 60 to 75, with a trial below |

The ledger wrote for 49% of its time, applied reports for 20%, and told consumers for 10%. A tiny set takes it about 10 µs, so one step with a burst of them took 3 to 9 ms.

**The owner's lock was a wrong guess here.** It was held for 20% of the time: 5% by the ledger, and the rest at the workers' batches. In 16 s, the ledger held it for over 0.7 ms eleven times, and for 2.2 ms at most.
Turns of 5 to 12 ms came only while the machine was overloaded, and then at every caller, even those that do next to nothing. So the holder had probably lost its core. The locks were left as they are.

## What was changed

1. **Tiny sets are spread over commits** (`owner/filing_pace.rs`), while another leader sends larger ones. Their own delay went from 5 to 15 ms at the median.
2. **The log's cache may borrow what stale sets hold.** Its loan needed free memory, and a seat that finishes no set leaves none. This is by reading, and was not timed by itself.

| Trial, on the bursts above | p99, ms | |
| --- | --- | --- |
| Before | 12.5, 13.8, 14.1, 14.8 | |
| A pace that makes up for every wait | 14.6 | Each long step earned a longer one, so commits still had 285 ranges |
| **It makes up only for what is past 4 ms** | 10.0 | Kept |
| That, and at most 48 tiny ranges from the backlog in a commit | 10.5 | No gain, so it was not kept. Two more runs met disk stalls of 22 and 83 ms |

## At full size

Three runs in turn on a 32-core VM that ran nothing else, of 49069779 and of the tree with these and other changes. Every run had every honest block.

| p99, ms | Before | After |
| --- | --- | --- |
| Full, 24 s, a million packets a second | 11.5, 4.9, 102 | 6.9, 23, 25 |
| Bursts, 14 s | 13.8, 10.8, 20 | 10.5, 26, 7.3 |
| `small-sets:3`, with no liar | 13.8, 15.6, 14.6 | 13.6, 12.0, 16.1 |

The host's speed changed from run to run by more than the builds differ, so **this proves no gain**. One step in the run of 25 ms took 27 ms. By reading, it made up for a wait at a raised pace, which it no longer does.

## A small cache

With `memory-limit=400MiB`, the rows took all spare memory and the log's cache had 2 MB, which is about 10 ms of this load. Ranges were logged on time, but the consumer read from the disk from the second second on: a p50 of 35 ms and a p99 of 65.
With several seats, the cache is now filled first.

## What stands in the way

One thread applies, writes and announces in turn, and is busy for 85 to 90% of the time at this load. An honest set waits for the commit that is under way and then for its own. Each holds up to 1 MB of a hostile seat's full sets, which pay for their place.
In the quietest runs, the slowest 1% waited 3.0 to 4.5 ms until they were submitted, and 1.0 to 1.4 for the disk. When the host slows down, steps grow with the last sync's time, and the tail with them.
Sequencing during the write would give the ledger half of its time back.
