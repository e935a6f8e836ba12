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

That missed the target of 30 ms, unless one member in three fed.

## Reaching 30 ms

Wrong guess: that regions outside Europe lacked members' places. A list of the slowest observers' upstreams showed mostly Europeans that were fed from America, with free places next door. They had spent their tries on members that feed nobody,
since those name further members, and a near one's names were tried first.

The switches are in the commit "Try six changes to the choice of upstreams, for the journal". These runs have the real stakes and round trips, and one seed. Each cell is the p99 in ms, and in brackets the longest wait in s.
A p99 near 260 means that about 1% of the sets waited for repair.

| 2,000 observers, 1,000 members | Calm | Churn | A third withholds | And claims to be members |
| --- | --- | --- | --- | --- |
| Before | 53 | 49 | 77 (16) | 259 (14) |
| Only: names from a node that feeds nobody are tried last | 24 | 24 | 47 (15) | 291 (6) |
| Only: more tries for an observer that lags its best upstream | 27 | 28 | 257 (5) | 266 (8) |
| Only: a delay for each stripe | 31 | 32 | 259 (4) | 267 (4) |
| Only: a starved observer gives its upstreams up ever faster | 37 | 52 | 162 (16) | 256 (8) |
| Only: one trial at a time after a false claim | 32 | 32 | 121 (12) | 97 (8) |
| Only: a member tells its distance from most of the stake | 37 | 41 | 90 (12) | 263 (14) |
| **Kept:** the first five | 21 | 22 | 45 (2.5) | 73 (3.5) |
| All six | 15 | 16 | 43 (3.3) | 259 (4) |

Single changes below 40 are within the noise of a seed, which the calm cells of the fourth and fifth show. The sixth was modelled with the true distances. Members would have to measure them, and it favours liars who claim none, so it was not kept.
[The manual](../docs/internals/membership.md#modelled) has the figures for 5,000, where churn gives 15 ms. The sets that never came were [bug 970](bugs/970-an-observer-stays-among-withholders.md).

## Following a named upstream

| Option | Verdict |
| --- | --- |
| The upstream calls its observers after a move | Not built. A new machine does not know them |
| Members answer anyone who shows a pass that the upstream signed | Not built. It would be one more thing that an identity signs |
| The upstream names its next keys and a few contacts, each second | Kept. The price is that observers learn its spares' addresses |

## A second reading of changed tests

| Change | Verdict |
| --- | --- |
| `tally.rs` excuses a lie that went to the only member while that was down | Sound, since any node's report of the lie ends the excuse. It also excused a partition, in which the member does get the lie. It no longer does |
| The loop test let its last link send a whole block, where it had asserted nothing sent | Looser than needed. That link may hold four stripes until the loop dies out, so it now allows half |
| `in_short_slots_a_relay_gets…` went from 200..215 to 150..165 | Three quarters of the old range end at 162, as it now does |
| `junk_permit_stops_substitute.py` cut the members off from each other | That hid bug 930. It is undone, and the script passes with both kinds of leader |

Each of 20 defences of observers, their tickets and late permits was then switched off in turn, and its test failed.

## Wrong guesses

- **Seniority would be a cheap way to rule out loops.** The oldest observers could use only members and each other, while anyone could take those places.
- **A small slack would be quicker.** It was slower at every value. Probably observers pile their stripes on one quick upstream, overload it, and flee together.
- **Waiting for duty to end would be enough.** Observers got a fresh burst after each run of duty, and those added up to 36 ms on the wire. With duty charged to their bucket too, duty waits 1.0 ms at most.
- **Only nodes with a free place need be named.** Behind an entrypoint with one place, the first full observer hid all others.
- **Two upstreams could store pieces side by side.** A shorter piece replaced a longer one that was stored meanwhile. They now take turns.

## Not measured

One node with 20 observers at full load. On 16 cores that other work kept busy, the testnet's own senders fell 9 s behind. All 21 nodes completed the ten blocks that were sent in full. With 10 MB blocks, all 294 blocks came, and the busiest node took 0.9 cores.
