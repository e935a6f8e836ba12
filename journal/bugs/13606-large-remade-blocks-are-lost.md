# 13606: with only a feed, large blocks that the switch makes again are lost

Status: open

Found by a model testing the fix of 12202, of which it is a remainder.

**How it shows.** With no peer and no `solana-gossip`, if the remade blocks have over 8,192 data shreds in all, followers get `missing` for them. With 12 slots of 24 sets, 11 were lost.

**Cause.** Second versions wait in memory until the chain has decided, and the largest makes way at that limit. Blocks are replaced newest first, so one that is lost stops all older ones.

**What to try.** Keep recovered sets in a spool file. That was not tried.
