# 504: a node turns ready without blocks whose slots had ended in a gap

Status: fixed

**Found by** a model testing 0.6.0 on real processes.

**How it showed.** Three slots of the window ended in a `gap`, and the member was killed. Its three peers then got those blocks. Back on a slow link, it was ready before it had them.

**Cause.** `Partner::settle` took each ended slot out of what the partner owed. Such a block comes whole, by another path than sets, and catching up did not follow that path.

**Fix.** A whole block stays owed after its slot has ended. That path then needs the other rules of catching up too:

| Rule | Without it |
| --- | --- |
| Owed blocks go before older ones, and the budget for outages does not apply to them | An old block that must wait until the node is ready heads the queue, and the node gives up after 30 s |
| A holder that fails to give an owed block is replaced | It is excused 64 times, while other peers go unasked |
| A fetch reports its checked sets when it ends, and not only each second | Blocks that each take under a second count as no progress, and the node gives up amid them |

**Tests.** `a_node_is_ready_only_with_the_windows_blocks_whose_slots_had_ended` and `peers_that_withhold_a_late_block_of_the_window_keep_a_node_unready_for_30_s` failed without the fix. The last row has no test.

**Cost.** Such a start takes as much longer as those blocks take. Parts of a block are still not asked for once their slot has ended in a gap.
