# One queue for unverified packets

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
