# 227: a member that was paused through a takeover does not know that it stands in

Status: fixed

**Found by** a model testing the fixes of bugs 154 and 156.

**How it showed.** The primary hung or was cut off, its spare took over and died, and the primary came back without a restart. It never warned `stands_in`. If the spare ran 0.5.0, it lost at its next start.

**Cause.** A node took reports of a takeover only from voters, and only until most peers had followed it.

**Fix.** Every answer of a peer counts, also those to the node's announcement. A node that most peers have followed believes a later takeover once over half of all its peers report it.

**Test.** `a_member_that_was_paused_through_a_takeover_knows_that_it_stands_in`.

**Cost.** A member keeps one small entry for each peer.
