# Blocks without parity, and liars who send just k

## The problem

[Sharing by cost for each packet](cost-per-packet.md) rests on one premise: 300,000 packets a second fit at an honest slot's cost for each. Attack `2009.2108` showed it failing at the relay, and a real node then showed it failing for room among the reports.

The attack's two lost blocks were already gone when we ran it again, with a consumer's p99 of 6 ms. We did not bisect, but 5ed47b6 had meanwhile stopped filing from taking room. The relay's delay was 942 ms.

## The relay

A member with 3.5% of the duty among 100 sends 3.5 datagrams for each fragment, and its upload carries 3.2 for each of full load's packets. A block without parity makes two fragments from each packet.
The liar's 3:2 sets cost about as much, and 32:2 sets less, so they went first and filled the upload.

| Option | Outcome |
| --- | --- |
| Slots within the dearest honest price rank equal, and go by least recent cost | Reasoned. It stops one large lying slot. Twelve at once are each smaller than the honest one, and all go first |
| A share in proportion to packets | Reasoned. The honest block has 12% of the packets and needs 19% of the upload |
| Charge small sets more | Of no use, since 32:2 sets cost 783 ms too |
| **Fragments that arrived rank by their own cost, and rebuilt ones by the slot's** | Chosen. The fragments that the leader sent leave within 16 ms, and within 30 ms in 60 variations |

No order can pass on everything in time: liars can send blocks that look just like the honest one, and 300,000 such packets need twice the upload. So the search's bound on the relay now covers the fragments that a leader sent, lost ones included.
Parity that it never sent is a cost of its own, without a bound, and takes up to 1.3 s. **That is a weaker test than before.** One attack got worse, `5008.5132.5171`, from 46 to 58 ms.

## Room among the reports

A real node on four cores lost an honest block **with** parity, beside 5:2 sets at 237,000 packets a second. One sync took over 50 ms, and the block's ranges stopped 50 ms after the stall began.
Only accepted packets paid, and for each of those an honest set costs about what a liar's does. So both had room until the queue was three quarters full. But half of an honest slot's packets are duplicates and none of the liar's, so the liar fills the queue 2.5 times as fast as full load.

Duplicates now pay for room, and room falls steadily with cost where it had a ceiling that both reached. An honest slot has room until 7/8, and one that sends just k until 0.79 at most.
Duplicates do not pay for order or pace, since anyone can send repeats of a liar's packets. A test with a stalled log turns honest packets away without this, and none with it. The real node's loss came once and was not replayed.

## What is left

- A block without parity looks like a liar's that sends just k, so it gains no room from this.
- Attack `5008` delays such a block by 333 ms at the consumer, as it did before these changes. Every such finding has 295 open slots. Our reading, not tested: the backlog charges a slot only when it releases, so a liar with a long backlog never looks dearer than the pace over its packets, 2.5 kB.
  An honest set with such cursors costs 2.4 kB a packet, and more when it waited for a late packet. Charging a set when it is logged should mend that.
- On four cores, 237,000 packets a second of 3:2 or 5:2 sets give an honest p99 of 46 to 118 ms with parity, and 34 to 197 without. Three alternating runs showed no difference from before these changes that the noise would not explain. Workers spend a fifth of the node's time on the owner's lock. The cause is not proven.

## The earlier inputs, with a release build

These are honest p99s in ms, one for each run, at a node on four cores with LTO. The 32-core VM was **not quiet**: its load was 13 to 37, or up to 92 in the first run of some rows, and others used its disk.

| Input | Runs |
| --- | --- |
| Blocks are 1 s late, beside 80,000 opened sets a second | 11, 6, 13, 15 |
| Shuffled backlog in 4 slots | 17, 6, 11, 17 |
| Backlog in order, in 12 slots | **75** with one sync over 50 ms, 31, 27, 23, 38 |
| Shuffled backlog in 32 slots | **163**, 29, **219**, 39, **148**, 12 |
| Three slots of 16,385 sets are closed | 24, 16, 27, **58** with two syncs over 50 ms |
| 1:67 sets beside a relay duty of 76% | 9, **95** with the sender 132 ms late, 8, 2, 25 |
| `shuffled-sets:7` | 41, **54**, **225**, **344** with the sender 484 ms late, 43, 27, 39 |
| `closing-sets:7` | 17, **one block lost**, **233**, 44, **160**, 25, 38, 25, **303** with a sync of 140 ms, 22, 25, 14, 19 |
| `wide-sets:6 --nodes 1 --lie-every 3` | 12, 6, 16, **65**, 22, 50, 17 |

The run that lost a block was the only one in which the kernel dropped packets: 3,273, while the sender was up to 195 ms late. `rmem_max` was 4 MiB, half of what the manual asks for. The node had no peer to repair from.
That points to a stall of the machine, but the node also turned packets away in that run, and we don't know whose.

The 32 slots miss without any slow sync. The node's reading threads took about 55 µs of CPU for each scattered set, and the pace allows about 65, so a slightly slower disk puts the consumer behind. The search's model has 25 µs.
Doubling the price of a read would make honest sets dear whenever a flood lies between them in the log. A pace that follows the consumers' real progress was not tried.
