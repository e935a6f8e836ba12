# 4403: a short stall beside a liar loses honest blocks

Status: fixed

It came with the first fix of [bug 4402](4402-stall-passes-memory-limit.md). A model that tested that fix found it, and no release had it.

**How it showed.** A liar's unfinished sets filled the default memory, and the disk hung for 0.98 s under full load. The node lost 2 of 8 honest blocks, in three runs of three.

**Cause.** That fix had sets wait as fragments, which take more memory than their reports.

**Fix.** It was taken out, and 4402 got another.

**Test.** `short_stall_after_liar_loses_block.py`.
