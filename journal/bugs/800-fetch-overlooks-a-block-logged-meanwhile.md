# 800: a fetch overlooks a block that is logged while it asks peers

Status: fixed

**Trigger and how it showed.** `FetchBlock` is called a moment before the node logs the block, and no peer has it. With peers that don't answer, the call said `not_found` 22 s after
the log had the block. The script of bug 210 met this in 3 of 20 runs on a busy machine. 0.6.0 has it too.

**Cause.** A draft read the log when it began, and again after each answer that had a set. With no such answer, the verdict rested on the first read.

**Fix.** `Draft::finish` reads the log once more for what is still wanted. That covers `FetchBlock`, `History` and a follower's ancestors, which all end there.

**Option not taken.** Ending the search as soon as the log has the block. That would answer sooner in this rare case, but every search would have to watch the commits.

**Test.** `a_block_that_is_logged_while_peers_are_asked_is_found`, which fails without the fix.

**Cost.** One look at the log's index for a fetch that would otherwise fail.
