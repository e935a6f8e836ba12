# 9501: a new log never gets a block from before its first one, if the holder is away for a window

Status: fixed

Found by the simulator of whole nodes.

**How it showed.** Three of four members start on empty disks while the fourth is cut off. They are ready on each other's word, and sign blocks of their own. The fourth alone holds three blocks that were in their window then. It comes back after those have left the window. The three name the slots in a `gap`, and never log the blocks, though they reach their holder from then on. No later block descended from those three.

**Cause.** Repair looked back to the window's tail or to the log's floor, whichever was lower. A new log's floor is the tip, and falls only to the oldest slot that it gets. So the rest of the first window was forgotten as the window moved on.

**Fix.** A new log records the tail of its first window, and repair looks back to there until the log trims. If the first tip turns out to be wrong, the record is corrected as the floor is.

**Not chosen.** Neither was built.

- To put the floor at that tail. Then every chain's first block would cause a `gap` of a whole window, for the parent that nobody has.
- To look one window below the floor, which needs no record. Each block found there lowers the floor, so the node would fetch its peers' whole logs.

**Cost.** A new log lacks the skipped slots of its first window until it trims, so it visits peers for them as for any skipped slot.

**Tests.** `a_new_log_seeks_the_blocks_of_its_first_window_for_good_and_no_older_ones`. `nodes --first 5147 --seeds 1` showed it on five builds.
