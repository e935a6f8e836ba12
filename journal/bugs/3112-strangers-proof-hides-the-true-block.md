# 3112: a stranger's conflict keeps the true block from `Subscribe`

Status: fixed

Found by a model testing the log.

**How it showed.** A wrong schedule named a key that equivocated before any of its sets was logged. After the correction, subscribers got `diverged` and no `late`, and `slot` still blamed the leader. 6c29d806 does the same.

**Cause.** The sequencer judged whose slot it was by the first logged set or remnant, and this slot had only a proof. A clean stop hid the bug, since it logs a remnant.

**Fix.** In a slot without either, the first proof that abandoned it decides.

**Tests.** `the_leaders_block_comes_late_though_the_log_has_only_a_proof_against_the_old_key`, and `strangers_conflict_hides_true_block.py`.

**Cost.** 16 bytes for each tracked slot, and one read for such a slot at a start or a correction.
