# Delegation

## The problem

A member's `identity` was its key in the leader schedule. So whoever broke into the machine that faces the network could sign blocks. A remote `Signer` helps only embedders, and signs whatever the node asks.

## What a node signs

| What | With a delegation |
| --- | --- |
| A TLS handshake, also with an observer | The delegation's 154 bytes follow the member's key |
| A record | They follow the fields, where later releases were already allowed to add some |
| A note | No new bytes. Its record has the delegation, and without a record the peer knows the delegate from a handshake |
| A proof of rank | No new bytes, since 0.6.0 refuses a longer greeting. Only a node of the same member checks it, and that knows the delegate |
| The ticket secret, and the pad of a sealed takeover | The node's own key signs them, so a renewal changes neither |
| A signed permit | None is given. They are for relays of 0.6.0, which would refuse a delegate's. All others take keyed permits |

`Signatory::has_signed` checks the first four. One table, `Delegates`, says whether a delegation holds now. Everything above the handshake still sees only the member's key.

## A thief

A thief with the node's key can sign the highest takeover and the latest record that there are. So nothing that a delegate signs can order two keys. These options were reasoned about, and only the last was built.

| Option | Verdict |
| --- | --- |
| Put the delegation's time first in the rank, and the member's own key above all | A thief still gets the place whenever the owner's node is down. The last record under the member's own key would stay in every book for good |
| A generation number, which the operator raises after a theft | It needs no clock, and each spare could have its own key. But a plain new delegation would not stop a thief, and a renewal that forgot the number would be refused |
| Every newer delegation voids the older | A renewal would cut the node's connections, and each spare's |
| A newer delegation voids older ones **to other keys**, and so does a newer record under the member's own key | Kept. The price is that a member and its spares share one node key, as they shared the member's before |

A delegation voids others only once its delegate has signed something, within its slots. Otherwise anyone who found an unused file could put the running node out.

An owner that beats a thief's record must not count on from that record's time. Under the member's own key, that time would void every delegation to come.

A replaced node must stop saying `member`, but one liar must not be able to make it. So its call for records is answered with the record that replaced it. It then shows `joining` and not `spare`, so that a reload can bring it back.

## Slots

| Question | Answer | Why |
| --- | --- | --- |
| Does an expired record leave the book? | No. It loses its tickets | Tips differ, and so would trees |
| What does a node without a tip take? | Any slots | Its entrypoint or upstream may be a delegate |
| Does an expired file stop a start? | No | The stored tip may be wrong, and the node can still serve its log and take a reload |
| Does it stop a reload? | Only if it has changed | The node must still get its next schedule |

## Beside 0.6.0

0.6.0 can't read a key with a delegation after it, and could say only that its encoding is bad. So every caller now offers one more ALPN name, and a delegate shows its bare own key to a caller that does not.
On real processes, 0.6.0 then says `it has the identity A, not B`, and the delegate says that its peer takes no delegation. Those 19 bytes are the only change on the wire for nodes without one.

## Cost

Each of a delegate's signatures took two checks at first. `cargo bench -p keelway-peers --bench moves -- delegates` has 2,500 members on 16 cores of a busy machine, built without LTO. Each row is three moves.

| | Load average | The last peer follows after, s | The moved node's thread is busy for, s |
| --- | --- | --- | --- |
| No delegates | 101 | 1.5, 1.8, 1.9 | 2.8 to 3.0 |
| All delegates | 101 | 1.8, 3.4, over 20 | 3.2 to 13 |
| All delegates | 39 | 1.7, 1.8, 1.6 | 2.9 |
| No delegates | 39 | 1.3, 1.0, 0.9 | 1.7 to 2.1 |

So a cluster of delegates has little margin under the 2 s that a move may take, and lost it on the overloaded machine.

Notes and records now skip the check of a delegation that is the member's newest, or was the last one checked. A handshake still takes two. Each row is nine moves among delegates, in three runs that alternated, at a load average of 110 to 140.

| | The last peer follows after, s: median and range | The moved node's thread is busy for, s |
| --- | --- | --- |
| Checked each time | 1.29, 1.11 to 1.57 | 2.52, 2.10 to 2.84 |
| Checked once | 1.10, 1.03 to 2.22 | 2.22, 1.92 to 3.06 |

## Checks

- 29 checks were taken out one at a time, and a test failed for each.
- The 600 seeds of [who is the member](the-rank-of-a-node.md#seeded-tests) passed once with every member a delegate.
- The fuzz target `delegation` ran 860,000 inputs, and `record` 1.2 million, without a finding.

## Wrong guesses

- **The TLS verifier can check the chain.** A new observer calls to learn the chain, and got `BadSignature`. The chain is now checked after the handshake, except in that call.
- **Forgetting the thief's takeover is enough.** A node with the member's own key may greet a peer before its record has come. In seed 7 it heard of that takeover, and warned `stands_in`. It is the member all the same, and `set-identity` ends the warning.

## What remains

- An observer has no book, so it trusts a replaced key until the last slot ([bug 976](bugs/976-observer-trusts-a-replaced-delegate.md)). One that has no tip yet also takes an expired key's word for the tip.
- Replacement goes by the clocks of the machines that sign. `--issued-unix-ms` mends a time that was in the future.
