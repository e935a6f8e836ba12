# 2002: one bad bit in a seal erases the commit after it

Status: fixed

Found by a model testing the log.

**How it showed.** A commit overlapped a seal, and consumers had its block. After a kill, one bit of the seal went bad. The start discarded both as a torn tail, `log verify` found nothing, and the block's numbers were used again.

**Cause.** A seal had no witness, since it "has nothing to lose". That stopped being true when later commits were allowed to overlap it: their heads do not vouch for it.

**Fix.** A seal has a witness like any other commit, so a start puts it back. A seal that finds the disk full gives its slot in the ring back.

**Tests.** `a_bad_bit_in_any_commit_or_seal_takes_none_of_those_that_overlapped_it`, and `damaged_seal_erases_block.py`.

**Cost.** A seal writes 8 KiB in place of 4, still with one sync. A seal that an earlier version wrote has no witness, so the first start after an upgrade is as exposed as before.

**Not chosen.** Letting nothing begin until a seal is durable would add a sync to the next set's wait.
