# One queue for unverified packets

This is the design of 0.3.0. [saved-checks.md](saved-checks.md) says what replaced it.

Machines and method are those of [one-owner.md](one-owner.md).

## The problem

When there is no time to check every signature, something must pick. 0.2.0 trusted a root seen at two positions, and a sender with no recent forgery.
Both are free to a forger: two siblings under one bogus root bought a check for every two packets.

## The rule

A forger can copy anything about an honest set but its signature. What he can't avoid is paying a packet for each position. So groups of one set, root
and signature are checked in order of their number of positions, and a worker that is behind makes one check for 16 packets whatever they are. Groups of
g packets then need a check for g packets. From 16 on all get theirs, and below that an honest set outranks them before it has its k positions.

| Option, reasoned about | Why not |
| --- | --- |
| A higher threshold of positions | The forger sends that many, and smaller honest sets are shut out |
| Evict the lowest rank when full | A queue full of pairs would evict each honest set's first packet at once. So the oldest goes |
| Count positions before hashing, and hash only large groups | Claimed positions are free. Single forgeries would get cheaper, and the worst case would not |
| A queue for each worker | Each sees a sixth of an honest set, and all of a forger's GSO batch |
| Remember roots that failed | Repeats already share a check while they wait, and a forger has no need to repeat |

A set with under 16 positions has no such guarantee, and needs spare time. It looks exactly like a forger's group.

## When even queueing is too dear

The queue alone (fc10fe8) held less than 0.2.0 on the quiet machine: with 700,000 forgeries a second on six cores it completed 8 or 9 blocks of 10 in three
runs, where 0.2.0 completed all at a p99 of 26 to 48 ms. Copying each forgery into memory that other cores had written, and waiting for the queue's lock,
took about as long as hashing it. So once a flood is 4 ms late, a table without a lock only counts positions, and what is not checked at once is turned away.
An entry is cleared by a failed check, or repeats would keep a bogus root at the top. Roots under 16 positions get a quarter of the checks, which makes pairs nearly as cheap as singles.

On an 8-core AVX-512 VM with `KEELWAY_CPU=avx2`, whose senders reached about 660,000 packets a second in all, one run of 3 s each:

| Node | Forgeries | Blocks | p99, ms |
| --- | --- | --- | --- |
| 0.2.0, 4 cores | singles | 7 of 7 | 12.8 |
| 4 cores | singles; pairs; groups of 16 | 7 of 7 each | 13.3; 9.2; 6.3 |
| 2 cores | 200,000 a second in pairs | 7 of 7 | 17 |
| 2 cores | about 390,000 in pairs | 4 of 7 | |

Two first attempts lost honest blocks with no drop at the socket. Shedding began after any stall of 4 ms, which cost a data-only set a position; now the
queue must be three quarters full too. And an entry was cleared when it was picked, so the workers that held the rest of that set turned it away: on the
quiet machine groups of 16 then left 0 blocks of 7, and singles or pairs 6.

So 500,000 on two cores is missed. Full load alone takes over half of those cores. With 300,000 forgeries (and `perf` attached: 5 blocks of 17) the profile had
about 30% in the kernel's receive path, 17% in SHA-256 and 6% in checks. Next would be to drop forgeries before they are hashed, which a forger can undo.

## Three details that tests found

- A set's first packet can wait alone in the queue while the rest are checked at once. A signature that passes now puts its siblings first.
- A lone packet may be the evidence against the block that its batch completes. So a worker that keeps up checks at once the lone packets of a slot
  that has other packets in the batch.
- With one hop, a relay's own fragment is always alone, and the cluster waits for it. Four of those a batch are checked at once.

## A stall is not a flood

After a stall the queue would overflow with full load's own forgeries, and report `overload`. As in 0.2.0 the share of unverified packets tells the two apart.
It first counted honest packets too, which made every stall a flood. Those that pass are now taken off.

## Tried and not kept: hashing less, and queueing longer

Shedding by `pick` loses honest blocks in `flood:4` and with groups. Full load's losses leave a few sets with little to spare, and one lost set loses a block.
In the trial a late flood's packets are hashed only once their signature has a second position, and queued once their root has. A refused root stays refused.
`pick` is kept for sockets that are about to overflow. The trial is commit 6bbf968, and the next one removes it.

Blocks, with `KEELWAY_CPU=avx2` on a shared 32-core machine, in alternating runs. Siblings are `full:3 --attack siblings --node-cores 4`.
These runs also skipped hashing while picking. With that, the test of far-apart sets failed 8 times in 100.

| Case | Today | Trial |
| --- | --- | --- |
| `flood:4`, of 10 | 9, 0, 10 | 10, 10, 10, at a p99 of 12 to 24 ms |
| Singles, of 7 | 6 | 7, 7 |
| Pairs | 7, 5 | 6 |
| Groups of 16; 32 | 1; 0 | 1, 1; 0 |
| Groups of 64 | 0, 0 | 6, 4 |

Three runs at a load average near 670 completed nothing, with either program, and are left out.

Without that skip, one run each gave 10 of 10 in `flood:4` (today's too), 7 of 7 for singles and 0 of 7 for groups of 64. The test then failed 5 times in 300,
against none in 344 today, so the change was not kept. Each failure lost two sets, which suggests two honest roots in one entry of the table. That is not confirmed.

Groups of 16 to 64 gain either way. Their checks, about a fifth of a noisy profile, come on top of four cores that are nearly full.

| Tried, in one or two noisy runs | Result |
| --- | --- |
| Skip each signature's first 8 or 4 positions | Groups of 16 reached 5 of 7, but singles and `flood` lost a block with no drop at the socket |
| Skip 8 only when the sockets are two thirds full, with no `pick` | Groups of 16 left 0 of 7, and the test of far-apart sets lost one |
| Always queue what has siblings | Groups of 16 lost 790,000 to 850,000 packets at the socket, against 350,000 |

Dropping a group unhashed once its first packet fails was only reasoned about: a forger who copies an honest signature could starve that set.
Next would be to hold packets unhashed in each worker for a few milliseconds, so that a high threshold of positions costs honest sets nothing.
