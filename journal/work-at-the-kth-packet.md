# The reader works when a set is complete

[The sieve](sieve.md) has since replaced the forecast.

This replaces the reads and the helpers' rules of [packet-path.md](packet-path.md). The variants are in 772614c and 49ce649, behind `KEELWAY_TRY_` variables.
Unless said otherwise, figures are from `bench/stages.py` and `bench/compare.py` on an idle 32-core Zen 3 VM (AVX2), **one run of 3 to 6 s each**. Two runs of one variant differed by 25% at p99 and 0.07 cores, so only large differences mean anything.
No idle machine with AVX-512 was at hand.

## The problem

Version 0.4.0 read 24 sockets every 0.3 ms and then worked through all that it had. A set waited 297 µs to be read and 185 more to be recovered, against a floor of 39 and 30.
Under a flood, all six workers ran on four cores, fought for the sockets and the owner's lock, and spent what was left on checks that failed.

## When to read, and when to work

"Read" starts before the sender's system call, which carries up to a batch of packets. A spinning reader still shows 83 µs, so about 75 of it is probably the sender's.

| Full load | Until read, µs | Until recovered | p50 | p99 | Cores |
| --- | --- | --- | --- | --- | --- |
| The floor | 19–22 | 31 | 332–388 | 481–620 | 0.83–0.87 |
| 0.4.0's timing with the new rounds: 24 sockets, every 300 µs | 313 | 97 | 916 | 2,183 | 1.73 |
| **One socket, naps by forecast, work at a set's k-th position** | 145, 157 | 97, 99 | 773, 812 | 1,454, 1,868 | 1.69, 1.76 |
| The same on 24 sockets, as without privilege at a low `rmem_max` | 209 | 98 | 834 | 1,649 | 1.80 |
| The same, but work after every read | 141 | 80 | 716 | 1,776 | 1.66 |
| Naps of 100 µs in place of the forecast | 170 | 98 | 732 | 1,865 | 1.68 |
| No naps: block in `poll` | 96 | 89 | 728 | 2,128 | 1.82 |
| The reader never checks forgeries | 165 | 99 | 844 | 1,606 | 1.75 |
| Dedicated cores (floor: 332 and 757) | 83 | 95 | 707 | 1,492 | 1.84 |

- **The rounds were the clearest gain.** They went packet by packet, six passes a batch, and allocated about 45 lists. They now go bundle by bundle and keep their lists. With 0.4.0's timing, "recovered" fell from 198 to 97 µs
  and the reader from 0.97 to 0.83 cores. Those runs were on different VMs, and the later one had faster kernels too.
- **Holding packets showed no gain on AVX2**, where SHA-NI needs no 16 lanes; working after every read was, if anything, better. Holding was kept on reasoning alone: a leaf costs 0.33 µs in fours and 0.18 in sixteens with AVX-512,
  and a held set is recovered without the lock, which is what busy cores need. If a quiet AVX-512 machine shows no gain either, delete `Intake`.
- Keeping unhashed fragments in the sets was only reasoned about. It saves 8 µs a set, and needs a second kind of fragment in the owner.
- **A wrong guess: the reader should check forgeries in its spare time.** Without a test of whether they fit, 16 checks took 200 µs on Zen 3, and p99 went from 2.2 to 5.9 ms. It now measures a check, and makes a slice only if twice its time is left.
- One socket for most packets and the rest as overflow would need no privilege. But a classic BPF program can't see a queue's length, and a paused process can't switch programs. So the package raises `rmem_max` instead.

## Floods

Four cores, full load and 500,000 single forgeries a second. Each run of this table kept every block.

| Variant | p99, ms | Cores |
| --- | --- | --- |
| Every helper on watch steps whenever the work is late, and it is late until the sockets are empty | 10.5 | 3.44 |
| **Helper n joins at n + 1 times the lateness, and lateness is the age of the last packet read** | 10.2 | 2.45 |
| And checks get half a core while the queue overflows | 14.6 | 2.44 |

All three let only one helper in four cores make the checks that can wait. The last was removed: that helper has no spare time in a flood anyway. In that variant, pairs gave 14.8 ms on 2.57 cores, and groups of 16 at the tip 4.9 on 2.62.
Singles at the tip gave 10.8 ms on 2.48 cores. Groups of 64 gave 5.5 and 6.5 ms, on 2.86 and **3.43** cores. While the host was taking CPU away, groups of 64 **lost a block of 7**, and singles at the tip took 48 ms.
On a busy Zen 5, whose senders fell behind, 0.4.0 took 3.58 cores and this 2.35.

The limit on checkers is lifted while most checks pass. Otherwise a leader's lone packets would be checked only when the queue must make room, which is on the reader's path. That was reasoned, not timed.
The price: under a flood, an honest set that shows one position gets less spare time than before.

| Four cores | p99, ms | Cores |
| --- | --- | --- |
| Four spinning programs; eight | 6.4; 9.5 | 1.58; 1.42 |
| Sets of 4:4 | 16.9 | 1.95 |
| Full load's mix at 750,000 packets a second | 21 | 2.70 |

A light node took 0.09 cores. On a busy Zen 5 it took 0.23, where 0.3.0 took 0.21 and 0.4.0 took 0.28.

## Claims are made when they are taken

Full load in 2:2 sets with parity last lost 3 blocks of 7 to a sync of 1 s (the search's `190`). Each set queued a claim with a copy of its witnesses, which doubled its cost and used up the room for claims.
A set now queues only a place, and the owner makes the claim when the ledger reaches it. That run loses nothing, and packets are turned away for room only once drops and proofs pile up.

Two things went wrong. A set's waiting made its slot look cheap, since its packets were credited and nothing was charged; waiting is now charged.
And simulator seed 193 gave a proof that showed nothing: a place that was filled late passed an older claim, made for a rival. A claim now voids the place.

## What is missed, and what is untried

- **A liar who churns sets** gave 44 ms at 256 MiB, against 12 on 0.4.0. A profile showed all threads spinning on the owner's lock, so opening a set no longer searches the queue or faults a page in under it. That left 39 ms, and **295 ms** in a run of 12 s whose host was taking CPU away.
  Of the slowest sets' 41 ms, 31 pass before the packet is read. The likely cause: a check that opens a set is paid back, so all the liar's lone packets are checked ahead of the sockets until their wait has grown by 15 ms or more.
  Paying back no lone packet's check gave 35 and 28 ms. That is a one-line change in `take_siblings`, which came too late to be tested and is not in. Dropping and freeing sets still happen under the lock, without a bound for each step.
- **"Until recovered" is three times the floor.** By estimate, the mathematics of a 32:32 set takes about 70 µs on AVX2, so some 25 are left: the look-up of the batch's duplicates, and the copies of its forgeries. Doing those after the wake-up is untried.
- **0.68 of 0.4.0's cores is missed**: the reader takes 0.82, and the checks of forgeries 0.42. Leaving out the sender's address (1% of a profile), and waking the ledger before the recovery ends (52 µs for a third of the sets), are untried.
- **1.5 million packets a second is missed on Zen 3.** Every block came at 750,000. At 975,000 only 3 of 24 did, and at 1.2 million none, both while the host was taking CPU away. No profile was made at those rates.
- The search still shows delays of sets with k ≤ 4 without a bound: 1.8 s in its worst attack. Those are the paces of events, not the workers.
