# 155: a wiped old primary beats a takeover that was only paused

Status: fixed

Found by a model testing the fixes of [the rank](../the-rank-of-a-node.md), before any release had them.

**Trigger.** The old primary starts on an empty folder while the node that took over is paused for 5 s.

**How it showed.** The paused node ended as a spare. On 0.5.0 it got the place back. A pause of 2 s does no harm.

**Cause.** A node on an empty folder inherits the takeover, so that it can replace a dead one, and peers can't tell a pause from a death. docs/moving.md states that rule.

**Fix.** A node that has inherited its takeover in this run ranks below every member with that takeover that has not. The node that it was to replace is still joining when it is started again, so a dead machine is replaced as before. The greeting has no new field: the others add 2^62 to the time of their election.

**Test.** `a_node_on_a_new_folder_gives_the_place_back_to_a_takeover_that_was_only_paused`, and seeds 0 to 2,999 of the seeded test.

**Cost.** Once the new node has restarted, it counts as the takeover's owner, and the later election wins. `set-identity` decides in every case.
