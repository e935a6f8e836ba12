# 9022: an observer's or spare's gap said that nobody has a block that a member keeps

Status: fixed

Found by a model testing the count of unreachable peers.

**Cause.** Such a node lists only the logs of the nodes that it follows, and counted only those. So its gap had 0 unreachable peers, though most members had not been asked.

**Fix.** A gap without an id counts at least 1 there. One with an id has been searched for in the whole cluster.

**Test.** `observer_gap_says_nobody.py`.
