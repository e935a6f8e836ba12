# 6405: History on a very slow link names a gap for a block that peers hold

Status: open

Found by a model that tested other fixes. 5ace9086 has it too.

**How it shows.** At 128 kbit/s, History gave a `not_found` gap with a block's id, and then that block. That happened in 5 of 31 runs on three builds.

**Cause.** Not traced, and no fix was tried.

**Test.** `history_on_slow_link.py judge=gap`, which shows it in only some runs.

**A second look.** It showed in 3 of 8 runs, and in two of those the block seems never to have come. Four others ended early with bug 6404, which `judge=gap` takes for a pass. By reading, `race.rs` asks all three holders for one set while the next block is fetched ahead. Repeats earn no time, so the node's own requests push it under the least rate of `Limit::Listed`, and `History::fetch` names a gap. No fix was built. One to try is a last attempt with one holder alone, and an error if that runs out of time too.
