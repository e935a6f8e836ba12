# 13940: each small late block decodes whole segments

Status: fixed

Found by a model running nine machines through overloaded links and a power cut.

**How it showed.** With sixteen seats, restarted members took thousands of blocks whose slots had expired at only 30 to 140 a second, on up to 2.4 cores. One was not ready for 68 s, and another still lacked 1,751 blocks when its run ended.

**Cause.** Two thirds of the node's time went on searches of the catalog. A late block looks its slot up three times, and so does the peer that serves it. Each look-up decoded every record of every segment whose span might name the slot, and late slots lie so scattered that most spans do.
Choosing the next late block also went through all offers of all partners, once for each block.

**Fix.** The archive remembers where the segments that it has searched have each slot's records, and the catalogs of the last checkpoints (`ledger/src/catalog/cache.rs`). A look-up then decodes only its own records, and skips segments that have none. The next block is chosen among each partner's lowest 256 offers.
On one busy machine, 4,800 late blocks of two sets came at about 680 a second, against 75 before.

**Cost.** Up to 3 MiB, in place of the 2 to 3 MB that each search took while it ran. Damage that a segment gets after it was searched shows only to look-ups of the slots that it has.

**Tests.** `checking_late_blocks_reads_only_the_segments_that_have_their_slots` and `a_cached_search_finds_the_records_that_came_since_and_tells_far_slots_apart`.
