# 6007: a slow follower is told that a durable block is `unlogged`

Status: fixed

Found by a model that recorded clients' calls under faults. No release had that mark.

**How it showed.** Blocks reached a lone node just after their children, while its follower read slowly. One of 40 came with `unlogged`, though the log had it.

**Cause.** The follower had read the child and not yet the parent, so it began a search. That found the parent in the node's own log, and all that a search finds got the mark.

**Fix.** If the log has a block that a search found, the follower reads it from there. It tries that once for each block, so a damaged one still comes from the next search.

**Cost.** A block with damage that the follower had not met is fetched twice.

**Test.** `logged_block_called_unlogged.py`.
