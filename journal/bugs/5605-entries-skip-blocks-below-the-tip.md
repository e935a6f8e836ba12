# 5605: the first client of entries misses blocks below the tip

Status: fixed

Found by a model testing the clients.

**How it showed.** With the chain 4 s behind the node's clock, the first client got nothing of nine blocks that came after it had connected. Beside an older client it got them all.

**Cause.** The clients' shared follower had the tip as its lowest slot.

**Fix.** Its lowest slot is the window's first. Below the tip, it skips what the log already holds, unless more of that slot comes. So a client that connects again gets no old block twice.

**Cost.** None that we know of. As for any later client, a repaired block of an older slot now comes too.

**Tests.** `entries_skip_blocks_below_tip.py`, which also fails on a block from before the call.
