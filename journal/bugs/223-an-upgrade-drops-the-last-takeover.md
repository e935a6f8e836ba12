# 223: the last takeover under 0.5.0 loses after the upgrade

Status: fixed

**Found by** a model testing upgrades.

**Trigger.** Under 0.5.0, `set-identity` is run on a node whose config has the member's key. Both nodes with that key are stopped for the upgrade, and the other one starts first.

**How it showed.** That one warned `stands_in`. The node that had taken over then became its spare, and its takeover was erased.

**Cause.** Since the fix of [bug 150](150-a-takeover-that-was-given-up.md), such a file counts only once most peers follow the node. They never do while the stand-in answers, and they have forgotten the takeover by then.

**Fix.** A node's rank says which takeover it stands in for. That shows that peers followed the takeover last, so its node counts it from then on. It is signed with the rank, so a peer can carry it across a cut.

**Test.** `a_takeover_from_before_an_upgrade_wins_against_the_node_that_stands_in_for_it`.

**Cost.** Eight more bytes in a part of the greeting that no release has. If every peer has restarted while both nodes were down, nobody knows of the takeover, and the first node to start keeps the place.
