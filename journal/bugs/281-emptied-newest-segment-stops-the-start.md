# 281: a newest segment that is emptied or gone stops the start

Status: fixed

**Found by** a model reading the log's recovery.

**How it showed.** The manual says that a node then starts with what there is. If the next segment's file had been made in advance, as it nearly always has, the node refused to start, and only `log reset` helped.

**Cause.** Any unused file beyond the next one counted as proof of damage.

**Fix.** If the one file before that spare is empty or missing, the log counts as rolled back, and the start removes the spare. An overwritten segment is still damage.

**The same mistake elsewhere.** The new test found a second fault. After such a rollback the segment before still had its index, so a crash during the next segment's first commit made that file pass for an overwritten one. A start now erases that index.

**Test.** `a_newest_segment_that_is_emptied_or_gone_is_a_rollback_beside_its_spare_too` failed without each of the two changes. On real processes, both cases were refused before the fix, and now start and deliver.

**Cost.** None.
