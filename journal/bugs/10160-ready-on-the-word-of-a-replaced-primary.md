# 10160: a starter is ready on the word of a replaced primary

Status: fixed

**Trigger.** Seed 5267 of the simulator of whole nodes, one in 2,400. There are two members, and a spare takes over from one of them.
The old primary and the other member then restart together, while their packets don't reach the node that took over.

**How it showed.** The other member was ready 24 ms after its start, without a block that the node which took over held.

**Cause.** A start stored where moved members were, but used that only as a hint for the greeter. Repair called the listed address at once, and took whatever it met there for the member:

- a replaced primary that was catching up too counted as the member, holding nothing;
- a closed port counted as proof that the member was not running. That needs no takeover. Two starters of four were ready at once while both other members had moved and were cut off.

It needs no cut either, since the hint takes a greeting and a challenge to follow, and the poll of the old address can win that race.

**Fix.** A node that is catching up asks each member where it last knew it (`crates/peers/src/net/recall.rs`). So a silent last address counts as a silent member, and the rules for catching up are unchanged.
It turns to the old address once a node with as late a takeover answers there. At first it also did so once the last address refused, which was [bug 11031](11031-resets-make-starters-ready.md). The file `addresses` now keeps the other members' takeovers, on lines that 0.7.0 passes over.

**The price.** In a cluster of two, the node that took over may vanish with its machine, and the old primary come back, while the other member is down. That member then stays unready until `set-identity` runs on the old primary, or it gets `--cold-start`. Its status names the silent address.

**What stays a limit.** A node that never heard of the takeover trusts the old primary. So does one that followed it as a stand-in while running, or has since caught up without the node that took over. The old primary counts itself as answering.

**Options that we did not take.**

| Option | Why not |
| --- | --- |
| Leave a stand-in out of the count of starters | The old primary becomes ready on the other starter's word, and is then no starter. It also misses the closed port. |
| Doubt any other address until the last one answers | A member that moved again, from a machine that is now off, would keep its peer unready for ever. Only a takeover is meant to outrank a node that answers. |
| Restore the last address as the member's location | Peers follow a stand-in after 0.6 s of silence, so it would only delay the wrong answer. Fragments would also go to an address that has not proved the key. |

**Tests.** `crates/node/tests/cluster/recall.rs`, and `without_a_list_a_starter_does_not_catch_up_from_a_replaced_primary`.
