# 6405: History on a very slow link names a gap for a block that peers hold

Status: fixed

Found by a model that tested other fixes. 5ace9086 has it too.

**How it shows.** At 128 kbit/s, History gave a `not_found` gap with a block's id, and then that block. That happened in 5 of 31 runs on three builds.

**Cause, from reading.** `race.rs` asks all three holders for one set while the next block is fetched ahead. Repeats earn no time, so the node's own requests push it under the least rate of `Limit::Listed`, and `History::fetch` names a gap.

**Fix.** If that limit ends a transfer in which several holders gave sets, one of them gets a try alone. If that runs out of time too, the gap counts the holder as unreachable, and so does not say that nobody has the block.

**Test.** `history_on_slow_link.py judge=gap`, which showed it in only some runs.
