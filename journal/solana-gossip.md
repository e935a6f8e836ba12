# Shreds from Solana's own Turbine and repair

## The problem

Against real Agave the node gave every block right, but only with a feed, and feeds cost $450 a month or more. Without Keelway peers it could not get back a lost shred. With Turbine alone, a trial got 1 block of 30 at 55% loss. A trial of 82 lines showed that an unstaked key gets both Turbine and repair.

## What validators ask of an unstaked node

From the sources of Agave 4.4.0, and Firedancer's of January 2027:

| Rule | So the node |
| --- | --- |
| A pushed contact is dropped until its gossip address has answered a ping. Every node that sees the contact pings, and Agave again after 320 s. | pushes every second, and answers the whole cluster's pings |
| An unstaked contact is forgotten after 15 s. | signs a new one every 5 s |
| A validator that sees a newer contact under its own key stops. | has a key of its own for this |
| Outside development clusters, Turbine takes one node for each IP address. | keeps that key across restarts, or its last run's contact could shut it out. `doctor` looks for another node at the address |
| A stranger's first repair request gets only a ping. | keeps 16 validators that know it, so that a repair takes one round trip |
| Agave serves 12 MB/s to all who ask, and a tenth of that while it leads. | asks each for 2,000 shreds a second, or 800 |
| Repair gives only data shreds, and says nothing if it has none. | backs off, and can't tell a skipped slot from a lost request |
| Turbine has a fan-out of 200, and puts unstaked nodes last. | passes nothing on |

## Options

| Question | Chosen | Not chosen |
| --- | --- | --- |
| The formats | four messages, written here in 160 lines | `solana-gossip` brings 678 crates. Anza's small crates have keys and hashes, which the node has already, but none of these messages |
| Validators' addresses | `getClusterNodes`, at about 50 kB/s | pulling them from gossip needs a table, Bloom filters, and a parser and a signature check for every kind of value. The node needs an RPC for its leaders anyway |
| The gossip that others push | a socket filter of four instructions drops all but pings | prunes would save the link too, but need that same parser |
| Whom to ask | the leader of a random slot near the tip, which is a draw by stake that follows epochs by itself | a table of stakes |
| What to ask for | repair's `View`, with its timers' `note_contact` and the ledger's `hold_open` | the `Repairer` itself. It asks only for what a partner has offered, and validators offer nothing |
| The order of a fill | newest first, along the parents that are owed | oldest first, as from peers. Without offers it would have to probe its way through whatever the validators have trimmed, and could spend its half of the log on blocks that never join the chain |
| Unseen parents | a request for the highest shred of each of the 32 slots below an owed one | `Orphan` gives 11 ancestors for one request, but needs a second kind of answer, and saves one request in 65 or more |

The options that were not chosen were reasoned about, and not built. The cost of newest first is that a follower gets none of an outage's chain until the fill has reached its end.

## Results

Three Agave 4.4.0 validators on loopback, with 50 transfers a second, on a machine that was busy with other work. Each figure is the final blocks that equal `getBlock`'s, of all final blocks. The first run was before the two changes below.

| Fault | Tower | Alpenglow |
| --- | --- | --- |
| 55% of Turbine's packets lost | 25 of 25, 36 of 36 | 40 of 40, 40 of 40 |
| 55% of repair's answers too | 35 of 35, 31 of 31 | 40 of 40, 40 of 40 |
| The RPC's validator is down for 15 s | 106 of 106, 43 of 43 | 133 of 133, 47 of 47 |
| The node is down for 75 s | 393 of 393, 289 of 289 | 490 of 490, 505 of 505 |
| The time to fill that | 9 s, 6 s | 16 s, 20 s |
| All its UDP is cut for 74 s | 392 of 392, 367 of 367 | 495 of 495, 491 of 491 |

**A short set**, from its last shred by Turbine to its durable range at a follower, at 55% loss. The round trip was about 1 ms, and the target 50 ms more. This kernel has no `netem`, so longer round trips were run only in virtual time.

| Wait | Chain | Log on | p50 | p99 | Over 50 ms |
| --- | --- | --- | --- | --- | --- |
| 15 ms | Alpenglow | a shared disk | 27.5 ms | 83 ms | 20 of 463 |
| 15 ms | Alpenglow | a shared disk | 27.5 ms | 48 ms | 2 of 367 |
| 10 ms | Tower | a shared disk | 21.0 ms | 43 ms | 1 of 273 |
| 10 ms | Alpenglow | a shared disk, whose syncs had a p99 of 28 ms | 23.5 ms | 138 ms | 37 of 374 |
| 10 ms | Alpenglow | memory | 21.0 ms | 43 ms | 0 of 370 |

A set's positions show in the view 2 or 16 ms after it goes quiet, the next view comes within 10 ms, and then comes the wait. A view is given only once what it saw is durable, so a slow sync delays the request as well as the range.

**A mock gossip of 6,000 nodes** sent 600 pings a second, which is 32 times the real rate, and 20,000 pushes a second. Two nodes without gossip got the same shreds at the same time. All 29,999 pings were answered. Gossip took 0.053 cores in its thread, 0.009 in the ledger's, and 9 MB. The kernel's cost for the dropped pushes fell on the sender, and is not counted.

| Log on | p99 of delivery with gossip | Without |
| --- | --- | --- |
| memory | 4.06 ms | 3.70 and 3.76 ms |
| a shared disk | 30.7 ms | 27.9 and 28.3 ms |

Each run had about 1,400 sets, so a p99 rests on 14 of them, and the medians were equal. The node with gossip was 8% behind in both, but it alone also fetched its first blocks by repair. An effect of that size is neither shown nor ruled out.

## Wrong guesses

- **2,000 requests a second were taken to be within Agave's limit.** A lone validator always leads, and answered 22,397 of a fill's 40,308 requests. At 800 a second for a leader, it answered 16,202 of 16,505.
- **Newest first was taken to be enough to put live sets ahead of a fill.** At 800 a second, one round of a fill takes 40 ms of the limit, and a live set waited behind it. Live slots now have a larger burst.
- **Slot 0 was asked for like any owed slot.** Validators serve it, but no leader signed it, so a new chain showed four bad signatures a second for a minute.
- **Only the lowest owed slot held its outage open.** A lost block below the outage would then have taken that place.
- **A fill that stopped 220 slots short looked like a bug.** The test's epochs had 64 slots, and Agave keeps only ten epochs' leaders.

## Not known

Nothing here has met mainnet's Turbine, where a set's shreds come by paths that differ by 100 ms. A set of which under half has come is therefore left alone for 100 ms. One with more may be asked for while its rest is on the way, at a cost of up to 18 requests.
