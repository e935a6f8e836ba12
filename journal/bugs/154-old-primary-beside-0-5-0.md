# 154: an upgraded old primary takes the identity back from a member of 0.5.0

Status: fixed

Found by a model testing the fixes of [the rank](../the-rank-of-a-node.md), before any release had them.

**Trigger.** The old primary starts where it reaches all peers, but not the node of 0.5.0 that took over. That node then restarts, and is down for 4 s.

**How it showed.** The old primary stayed `joining`, took the place during the restart, and kept it after the cut had healed, in 3 runs of 3. It does not show if both nodes have one version.

**Cause.** A node of 0.5.0 signs no proof of its rank, and since the fix of bug 74 no node gives way on its peers' word. On its return, the node of 0.5.0 claims no takeover while it joins, and gives way.

**Not taken.** Holding back for a minute after peers report a takeover. It only moves the limit, and a node whose port opens late would wait as long.

**Fix.** The old primary notes where most of its voters had the later takeover. If a node of 0.5.0 calls from there and [shows that it has that takeover](226-a-stand-in-and-an-old-node-both-give-way.md), the old primary gives way.
So the old primary stands in while the two can't reach each other, as it does for a node of this version that is down.

**Test.** `a_stand_in_gives_way_to_a_takeover_that_an_earlier_release_hides_while_it_joins`. On real processes, the case passed with peers of either version, where the build before failed.

**Cost.** A node of 0.5.0 behind a NAT needs `advertise` to be recognised.
