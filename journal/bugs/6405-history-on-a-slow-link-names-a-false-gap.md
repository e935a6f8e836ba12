# 6405: History on a very slow link names a gap for a block that peers hold

Status: fixed

Found by a model that tested other fixes. 5ace9086 has it too.

**How it shows.** At 128 kbit/s, History gave a `not_found` gap with a block's id, and then that block. That happened in 5 of 31 runs on three builds.

**Cause, from reading.** `race.rs` asks all three holders for one set while the next block is fetched ahead. Repeats earn no time, so the node's own requests push it under the least rate of `Limit::Listed`, and `History::fetch` names a gap.

**Fix.** If that limit ends a transfer in which several holders gave sets, one of them gets a try alone. If that runs out of time too, the gap counts the holder as unreachable, and so does not say that nobody has the block.

**That was not enough.** The try alone made it rare, but a link of 128 kbit/s that also carries repair can fall under the least rate by chance, and the script failed again in CI. No rate tells the node's own link from a trickling holder.
So the gap now waits for the next block, which nearly always names the slow one as its parent. A parent has no such limit. Only a block that nothing names still gives way, as the contract allows, and its gap counts the holder as unreachable.

**Tests.** `a_slow_block_gets_no_gap_if_the_next_block_names_it`, and `history_on_slow_link.py judge=gap`, which showed it in only some runs.
