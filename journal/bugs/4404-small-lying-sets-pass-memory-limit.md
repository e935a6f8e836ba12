# 4404: a liar's small sets take a node past `memory-limit`

Status: fixed

Found by a model that tested the fixes of memory.

**How it showed.** With a sound disk, 4:4 sets that each lacked a fragment took a default node to 514 to 523 MiB of 512.

**Cause.** Not traced. By reading, drops outrun their logging and keep their pages, as in [bug 4402](4402-stall-passes-memory-limit.md).

**Fix.** That bug's wider margin. The peaks were then 468 and 480 MiB.

**Test.** `small_lying_sets_pass_memory_limit.py`.
