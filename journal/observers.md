# Observers

## The problem

Four in five of a real chain's nodes have no stake. They could only be a `forward-to` address, which has no repair and loses blocks over any restart, and they needed schedule files by hand.

## What an observer is

| Option | Verdict |
| --- | --- |
| A spare without a claim to the key | Not built. Spares are asked for blocks, greet and have a rank, and each of those has bred bugs |
| A node whose directory has no member, and whose repair asks a list of upstreams | Kept. Repair, catching up, History and fetch by id run as they are |
| Observers as further `forward-to` addresses | Not built. They would share the relay's queue and threads with duty |

A place lasts as long as one TLS connection, so nothing needs a lease or a signed record. Schedules travel in pieces that are cut from the merged schedule, so it makes no difference whether the upstream has files, a host or an RPC.

## Choosing upstreams

The figures are from `keelway-model --observers`: how far observers trail the member beside them at p99, in ms, and in brackets the sets that honest ones still lacked 15 s after the last.
Each row adds one change to the row above. They are of one seed.

| 1,000 observers, 500 members | Calm | Churn | A third withholds | And claims to be members |
| --- | --- | --- | --- | --- |
| Loops end by their delays, with 25 ms of slack | 263 | 263 | 610 (31) | 16,750 (1,073) |
| 100 ms of slack | 21 | 22 | 500 | 17,500 (459) |
| The best upstream must have been seen to deliver | 21 | 21 | 499 | 16,500 (477) |
| A lonely observer tries new nodes before those that refused it | 22 | 23 | 26 | 11,250 (1,062) |
| After a false claim, no claim displaces an upstream on trial | 21 | 22 | 27 | 37 |

| 5,000 observers, 2,500 members | Calm | Churn | A third withholds | And claims to be members |
| --- | --- | --- | --- | --- |
| First design: stripes only from older nodes | 133 | 148 | 6,750 (13,307) | 18,250 (14,360) |
| Kept: the last row above | 41 | 45 | 59 (30) | 48 |
| Members also refer to their own zone; removed | 43 | 45 | 167 | 93 |
| Kept, but with 75, 60, 45 or 35 ms of slack | | 51, 47, 66, 258 | | |

The first design is in the commit "Check observers in the testnet, the model and a fuzz target", and the referrals in "Have members refer observers to their own zone".

**The target of 30 ms is missed** if one member in ten feeds. If one in three does, the four figures are 27, 28, 37 and 38 ms, and no set is lacking. In the smaller model, observers outside Europe tell delays of 55 to 110 ms although most of their upstreams are near. The likely cause is that a region's few
member places go one each to many observers, so that none has five stripes from nearby members. Giving a near member several stripes has not been tried.

## Wrong guesses

- **Seniority would be a cheap way to rule out loops.** The oldest observers could use only members and each other, while anyone could take those places.
- **A small slack would be quicker.** It was slower at every value. Probably observers pile their stripes on one quick upstream, overload it, and flee together.
- **Waiting for duty to end would be enough.** Observers got a fresh burst after each run of duty, and those added up to 36 ms on the wire. With duty charged to their bucket too, duty waits 1.0 ms at most.
- **Only nodes with a free place need be named.** Behind an entrypoint with one place, the first full observer hid all others.
- **Two upstreams could store pieces side by side.** A shorter piece replaced a longer one that was stored meanwhile. They now take turns.

## Not measured

One node with 20 observers at full load. On 16 cores that other work kept busy, the testnet's own senders fell 9 s behind. All 21 nodes completed the ten blocks that were sent in full. With 10 MB blocks, all 294 blocks came, and the busiest node took 0.9 cores.
