# 2116: a member stays `joining` while only peers without leader slots run

Status: fixed

Found by a model testing clusters without a peer list, at 6c29d806.

**Trigger.** All members that lead slots are down, and one of the others restarts.

**How it showed.** Its role stayed `joining`, though its running peers looked for it there.

**Cause.** Voters are drawn by weight, and those peers have none.

**Fix.** If no drawn voter answers, the node asks up to eight peers without weight. Liars can have any number of those, so they make no majority, report no takeover, and count only in the node's favour.

**Tests.** `peers_without_leader_slots_can_make_a_node_the_member_but_not_by_a_majority` fails without the fix. The script is `joining_beside_slotless_peers.py`.
