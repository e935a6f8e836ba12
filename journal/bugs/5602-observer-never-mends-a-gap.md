# 5602: an observer never gets chain blocks that its upstream's log lacks

Status: fixed

Found by a model testing the clients.

**How it showed.** The only upstream came back on a new disk after over a window. The observer's stream had a `gap` of 19 slots and no `late` in 130 s, though `fetch` on that observer gave each block.

**Cause.** Repair fetches only what partners offer from their logs. A member's repair comes to every member in turn, but an observer reaches the others only by a search by id, which only a client started.

**Fix.** An observer or a spare searches by id for the block that `status` calls the missing ancestor, and logs it as it would for a follower. It does so once that block has been missing for 4 to 8 s, and then goes on down the chain without a pause. A block that an upstream lists is left to repair, whose rules spare the log. Most of the newest blocks must descend from it, so that one liar can't make every observer search the cluster.

**What remains.** A block off the chain that no upstream holds is not found, since nothing gives its id. Nor is one below an ancestor that nobody has, unless a follower asks.

**Cost.** While nobody has that block, each observer and spare searches the cluster for it about every 16 s.

**Tests.** `observer_never_mends_gap.py`.
