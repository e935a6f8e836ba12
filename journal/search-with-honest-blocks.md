# The search draws honest blocks too

## The problem

The search of 0.4.0 passed about 1,000 attacks, and four hand-made inputs then cost honest blocks, three of them with no liar. Its honest blocks were 32:32 or mixed, came a set at a time, and met a disk that was always quick.

## What changed

Seeds that are 1, 2, 8, 12 or 14 modulo 16 now draw the honest side: any shape, 1 to 40 MB, a set at a time or as relays send them or with parity last, and slow syncs.
The other seeds draw what they did. Adding choices to the one draw would have given every seed another attack, and so lost the recorded ones and the tests that name them.

Two draws in five have no liar. Two have liars whose sets mimic the honest shape and come in pieces, since a free draw almost never lands just under the honest cost.

## On 0.4.0

At eba7404 the core is that of 0.4.0. Of the 160 such seeds below 512, 67 passed a bound, with no round of variation.

| Input | Seed | On 0.4.0 | With one pool (323150e) |
| --- | --- | --- | --- |
| 40 MB, data and then parity, alone | 97 | 7 blocks of 7 lost | within the bounds |
| full load, three syncs of 190 ms | 204 | 3 lost | within the bounds |
| full load, one sync of 1 s | 184 | 3 lost | within the bounds |
| 1 MB as relays send it, beside 32:1 sets in pieces | 130; 130.11 | 1 lost; 3 lost at the default limit | within the bounds |
| 1 MB beside liars in pieces, in other orders | 369, 380, 396 | 3, 1 and 2 lost | none lost; 396 has 54 ms at the relay |
| full load in 1:1 sets, alone | 318 | 1.8 s at the consumer | under 50 ms |
| 2:2 sets beside a liar's 2:1 | 50 | 833 ms | 813 ms |
| the backlog beside 295 open slots | 5008 | 333 ms | within the bounds |

After the pool, 128 attacks from seed 0 and about 130 chosen ones left two findings in the core. Seed 190 loses 3 blocks: 2:2 sets with parity last, and a sync of 1 s. Seed 73 has 54 ms at the consumer.

On 0.4.0, small sets alone lose no block in the model, as they did on a real node. There they ran out of saved checks and of CPU, and the model has six workers that check every packet.

## The relay's bound counts rebuilt parity again

It had been taken out in [blocks without parity](blocks-without-parity.md). Sent fragments keep a bound of their own. `2009.2108` now counts as getting through, with 959 ms.

| Tried on it | Relay's p99 |
| --- | --- |
| An eighth of the turns go to the least served lane (as it is) | 959 ms |
| The same, counting what a lane holds as served | 645 ms |
| That, with a fifth of the turns | 273 ms |
| A burst of 15 ms in place of 25 | 954 ms; seed 396 went from 54 to 58 |
| Rounds of 15 ms in place of 25 | 959 ms; seed 396 came within its bound. Not kept, as its cost in CPU at 2,500 members was not measured |

No order can mend the kind. Seven lying slots can each send just what an honest 10 MB block without parity does, within 300,000 packets a second. The eight then need 416,000 fragments a second of a link that carries 274,000,
and nothing but nearness to the tip tells them apart. The cure is in the plan of duty, or in not rebuilding for the relay what nobody sent.

## Two measures that have no bound

**An honest block's wait for itself.** Seed 62 had 68 ms at the relay with no liar. A run is 128 data indices, and one relay has a position of every set in it. With 1:1 sets that is 128 fragments,
each 2.6 ms on the wire to 2,500 members, and seed 318 waited 869 ms. That is the tree's doing and no queue's, and mixed versions must compute one tree. Likewise a 67:1 block with parity last becomes deliverable all at once (seed 216, 59 ms).
So for shapes other than 32:32, the bound applies to the delay beyond twice what the block alone would wait on an ideal link or consumer. Once was tried, and left 118 ms in seed 318, where rebuilt fragments wait behind later ones of the same block.

**Sets of four data fragments or fewer.** Real nodes lack the CPU to give them 50 ms at full load. Their delay is shown apart, and a lost block still fails.

Neither applies to any attack that the search could draw before.

## Jitter, sockets, and the bound for small sets

Bugs 81 to 86 passed the search for three reasons, which are now gone.

- **Jitter.** Seeds that are 8, 14, 17, 18 or 28 modulo 32 delay every honest packet. No test names one of those, so the recorded attacks are as they were.
- **Workers that fall behind.** They have three cores where they had six, read 256 packets at a time from sockets that can overflow, tell the owner how long those waited, and make the checks that can wait only in spare time.
- **Small sets** have every bound again. The consumer's 50 ms hold for them in the seeds that CI runs. Two kinds still miss, and are printed as expected failures of bugs 96 and 242.
  They are named by kind and not by seed, since a later round varies the worst attack.
