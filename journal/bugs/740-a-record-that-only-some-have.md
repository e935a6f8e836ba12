# 740: nodes pick different relays while only some have a new member's record

Status: open

Found by a model reading its own change to [records](../records.md).

**Trigger.** A cluster without a peer list gains a member. An honest one sends its record to all within a second. A liar can give its first record to one node, from which it spreads by exchange:
by estimate in about 20 s among 2,500. Each key can do that once while it has stake.

**How it shows.** The member's stretch shifts all others on the ring. A key with 0.01% of the stake changed the relays of 813 of 6,400 fragments among 2,500 members, and one of average stake would change about half.
A node passes on only what it takes for its own duty, so those blocks can need repair. No block is lost or wrong.

**Test.** `a_record_that_only_some_nodes_have_changes_few_relays` is expected to fail.

**What would fix it.** Permits that cost no signature, by which the leader's node names every relay. Nodes would then need no common tree.
