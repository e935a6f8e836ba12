# 9767: a peer that logged a block under Keelway's rules denies its Alpenglow id

Status: open

Found by a model that read the code.

**How it shows.** Every holder of a block runs 0.7.0, or logged it before it changed to Solana's rules. A fetch by the block's Alpenglow id then says that nobody has it, and `Follow` says `missing` for such an ancestor. It ends once those blocks are no longer wanted.

**Cause.** Such a log has no Alpenglow ids, so the peer answers that it lacks the block.

**Fix left to try.** After a miss, fetch each version that peers list in that slot, and work out its Alpenglow id. That would double the cost of every miss.

**Until then.** Fetch it by `id`.
