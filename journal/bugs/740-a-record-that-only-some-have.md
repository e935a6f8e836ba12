# 740: nodes pick different relays while only some have a new member's record

Status: fixed

Found by a model reading its own change to [records](../records.md).

**Trigger.** A cluster without a peer list gains a member. An honest one sends its record to all within a second. A liar can give its first record to one node, from which it spreads by exchange:
by estimate in about 20 s among 2,500. Each key can do that once while it has stake.

**How it shows.** The member's stretch shifts all others on the ring. A key with 0.01% of the stake changed the relays of 813 of 6,400 fragments among 2,500 members, and one of average stake would change about half.
A node passes on only what it takes for its own duty, so those blocks can need repair. No block is lost or wrong.

**Fix.** The leader's node names every relay with a [keyed permit](../lanes.md#permits), and a relay does what it is named for, whatever its own tree says. The trees still differ, but that costs no fragment its relay.
It covers lists that differ in a stake or an upload too.

**Tests.** `a_record_that_only_some_nodes_have_costs_no_fragment_its_relay`, and on running nodes `relays_whose_lists_differ_from_the_leaders_pass_on_what_it_names`.
They replace a test that compared the two trees, and was expected to fail.
