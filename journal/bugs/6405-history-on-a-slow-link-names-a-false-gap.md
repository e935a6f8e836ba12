# 6405: History on a very slow link names a gap for a block that peers hold

Status: open

Found by a model that tested other fixes. 5ace9086 has it too.

**How it shows.** At 128 kbit/s, History gave a `not_found` gap with a block's id, and then that block. That happened in 5 of 31 runs on three builds.

**Cause.** Not traced, and no fix was tried.

**Test.** `history_on_slow_link.py judge=gap`, which shows it in only some runs.
