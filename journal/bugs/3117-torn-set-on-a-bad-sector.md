# 3117: a torn set on an unreadable sector keeps its block from followers

Status: fixed

Found by a model testing the log.

**How it showed.** A power cut tore a member's set, and every later read of that sector failed. Both peers had the block. The member was not ready after 21 s, in three runs of three. In a longer run it was ready by 76 s, and its follower got `missing`. With a sound sector it takes 1 s.

**Cause.** By the code, a write-back first reads the set's whole place, and gives up if any block is unreadable. The search for an ancestor still takes the slot for one that the log can mend, so it hands the fetched block to the log and not to the follower.

**Fix.** A write-back goes over unreadable blocks that hold only the set's own bytes, since a drive mends a sector when it is written. The set counts as whole only if they then read back.
If a slot's torn sets have all come and three tries have failed, the sequencer no longer seeks that slot. So catching up does not wait for it, and a follower's search gives the block unlogged. The slot stays torn for all other purposes, and the tries go on.

**What would not do.** To call the set whole after the write, unread. A sector that stays bad would then be damage, which ends subscriptions, where a torn set gives `lost`.

**Tests.** `a_blob_is_restored_over_a_bad_sector_only_if_that_is_its_own_and_then_reads`, `a_block_that_the_disk_will_not_take_back_is_sought_no_more`, and `torn_write_back_fails_once.py nodes=3 how=bad`, with and without `mends=1`.

**Cost.** If the drive fails that write, the node stops, as after any failed write. While the sector stays bad, a follower's block is not durable on this node, and subscribers get only `lost`.
