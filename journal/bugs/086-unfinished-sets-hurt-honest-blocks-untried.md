# 86: a liar's small sets delay honest blocks

Status: open

Found by a model testing full load.

**Trigger.** Liars send unfinished 8:8 sets at full load, or 1:8 sets beside honest 1:17 ones.

**How it showed.** Honest blocks wait 0.5 to 2 s, and at the least memory some are lost.

**Cause, by reading.** At the least memory the node has one worker, and a slot with over six packets for each set is never refused (reassembly/src/owner/backlog.rs), so the sockets overflow. The delay at the default memory was not traced.

**Proposed fix.** None has been worked out. The delay should be traced first. Nobody has tried a fix yet.

**Test.** `unfinished_sets_hurt_honest_blocks.py`, `small_sets_beside_liar.py case=recovery`, in testing/known-issues/scripts. CI runs them and expects them to fail.
