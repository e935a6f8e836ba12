# 154: an upgraded old primary takes the identity back from a member of 0.5.0

Status: open

Found by a model testing the fixes of [the rank](../the-rank-of-a-node.md), before any release had them.

**Trigger.** The old primary starts where it reaches all peers, but not the node of 0.5.0 that took over. That node then restarts, and is down for 4 s.

**How it showed.** The old primary stayed `joining`, took the place during the restart, and kept it after the cut had healed, in 3 runs of 3. It does not show if both nodes have one version.

**Cause, by reading.** A node of 0.5.0 signs no proof of its rank, and since the fix of bug 74 no node gives way on its peers' word. On its return, the node of 0.5.0 claims no takeover while it joins, and gives way.

**Proposed fix.** Don't stand for election for a minute after most voters have reported a later takeover with no proof. That lets a lying only peer delay a member, and stepping down as 0.5.0 did would bring bug 74 back. Nobody has tried it yet.

**Test.** A script showed it on real processes. It needs a build of 0.5.0, and has not been ported.
