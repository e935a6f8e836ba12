# Sharing by cost for each recent packet

The relay's order, the rule for room and the results are brought up to date by [blocks without parity](blocks-without-parity.md).

## The problem

Version 0.3.0 gave the tip and its two neighbours 64 times the weight of any other slot. That fails twice: a liar can lead next to the tip, and an honest block can be a second late.
Work that a liar saved up or multiplied was also free: a consumer's disk reads, `drop` events, recoveries and rebuilt fragments. The first row of [the results](#results) lost whole blocks.

## The order

| Option | Result |
| --- | --- |
| Least attained service: the slot that has cost the least so far goes first | Built in 4eccd23. A liar beside a relay at 76% duty gets half of the upload, and the honest p99 was 177 and 210 ms against 34 and 35. In a test of the queue alone, 55 slots that start at zero held up a block that was three quarters through until its end |
| The same, with a cap of one full block's cost | Reasoned: 55 slots have 55 such budgets, which is 16 s of that relay's upload |
| A weight that falls with the distance from the tip | Reasoned: a block that is 2 s late still loses to any liar that is nearer |
| **Least recent cost for each recent packet** | Chosen |

The one thing that a liar can't multiply is packets: all leaders together send 300,000 a second at most. If a resource carries that many at an honest slot's cost for each, then all slots that are
cheaper than the honest one fit beside it, however many they are. Packets count half after each 100 ms, so saved-up work has none to show. A slot needs no lifetime budget then, and has none.

Each slot gets 16 packets for free, so that a new one is cheap. With 64, 55 new slots took 7 MB of a 16 MiB queue.

## The pace

Order alone does not protect a consumer, which reads in log order, or the workers' cores. So a slot that costs more than its packets pay for goes at a fixed pace.
[Architecture](../docs/internals/architecture.md#sharing-between-slots) has the prices.

## Wrong guesses

| Guess | What happened | Now |
| --- | --- | --- |
| A slot that holds little may always add reports | its claims went first, while the drops that they caused filled the queue: 7 of 8 blocks | it must also have cost little lately |
| Waiting costs a liar's reports only time | drops enter the queue without room, so paced ones can fill it | the pace ends when the queue is half full |
| Pacing a closed slot's `drop` events is enough | p99 of 34 to 47 ms: freeing 16,384 sets held up the ledger and the owner | both free 256 at a time |
| A pace can start afresh at each commit | with a commit each 25 ms it gave a fifth of its rate | reports that waited make up 25 ms |
| Ordering recoveries is enough | 50,000 sets of 1:67 a second kept the workers busy anyway | they have a pace too |
| A consumer has all of 600 MB/s for a backlog | p99 of 63 ms beside live ranges | live ranges are charged as well: 25 to 31 |
| Accepted packets measure a slot | half of an honest slot's packets come after recovery, so a liar who sent just k was cheaper. The seeded search found it: 835 and 1,930 ms at a real relay | duplicates pay for relaying too: 36 and 11 ms |
| A relay's order decides its delay | honest fragments waited for a liar's round of 25 ms and its burst of 25 | dear slots fill the uplink only 10 ms ahead |

## Results

These are honest p99s in ms, at a real node on four cores, with senders and consumer on four others. The 32-core VM was **never quiet**, at a load of 13 to 50 and with a shared disk.
The new figures are from several builds along the way, most without LTO. The old ones in the first four rows are those that showed the fault, on a quiet machine.

| Input | 0.3.0 | Now |
| --- | --- | --- |
| Blocks are 1 s late, while a liar opens 80,000 sets a second | no block of 8 | all 8 in every run: 13 to 31 in six runs, and **51, 56 and 71** in three |
| 16,384 shuffled sets of 1:1 and then the first, in 1, 4 and 32 slots | 400; 1,500; 14,000 | 16; 12 and 29; 14 and 24 |
| Three slots of 16,385 incomplete sets are closed | 105 to 285 | 18, 26 and 27 |
| 1,956 sets of 1:67, beside a relay duty of 76% | 200 | 9 and 14 |
| 16,384 sets of 1:67 in every third slot, at a lone node near full load | 73 | 19 and 23 |
| 600 slots are left open behind the window | 597 open | 295 at most |

| `bench/node.py`, on eight cores that also sign the floods | 0.3.0 | Now |
| --- | --- | --- |
| `late-blocks:7` | 10 blocks of 12 | 28 |
| `wide-sets:6 --nodes 1 --lie-every 3` | 63 | 12 |
| `multiplied-sets:6` | | 30, and 16 at the relay |
| `closing-sets:7` | 442 | 38, 49, **152, and one run lost a block** |
| `shuffled-sets:7` | 573 | **102, 104, 113 and 152** |

The last two rows miss the 50 ms, and the cause is not proven. With floods that were signed beforehand, the same inputs gave 12 to 28 ms in four runs and 70 in one. Three more gave 167 to 296 ms,
and each of those had six or seven syncs of over 50 ms. A first round of these cases, beside builds and with a sync p99 of up to 360 ms, lost blocks in three of four. They need a quiet machine.

## What is left

- A liar whose slot looks honest in every way is served like one. Two full blocks at once delay each other at a relay whose duty is over half of its upload.
- At a relay, a cheaper slot has strict priority. An honest block that comes without its parity costs twice the usual for each packet, so a liar can undercut it.
- A relay's own fragments come before all others, so an honest slot looks dear there until other relays' fragments arrive.
- With the least memory, a liar who sends four or more packets for each set, at over 50,000 a second, may still push out a set that takes 100 ms to arrive. This is reasoned.
- The mechanism added about 400 lines, where it should have added none. Searches for shapes still have their own budgets, which the same queue could replace.
