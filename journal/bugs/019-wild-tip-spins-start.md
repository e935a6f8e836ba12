# 19: after one wild tip or clock, the next start spins and ignores SIGTERM

Status: fixed

**Found by** a model that read the code for crashes and hangs.

**How it showed.** The host had set a root, and by mistake the tip 2^64 - 1. After a restart one pool thread took a whole core for good, and the node did not end on SIGTERM.

**Cause.** A start prepares the signature tables of the window's leaders. It walked every admitted slot, from the root to the tip, and a stop waits for the pool.

**Fix.** It walks the regular window, whose size is a setting. The tables have room for no more than that anyway. A search of the crates found no other walk from a window's first slot to its last.

**Tests.** `a_node_that_starts_with_a_wild_tip_above_its_root_still_stops` failed with the old walk. The script `wide_window_start_spins` passes on real processes.

**Cost.** None.
