# 11006: damage to a commit and to its copy passes for a torn tail

Status: fixed

Found by a model reading the code, and shown by one testing starts.

**Trigger.** The node is killed within 0.5 s of its last commit. One bit then flips in that commit, and one in its copy.

**How it showed.** A start erased a block that a consumer had had, and used its events' numbers again. `log verify` found nothing.

**Cause.** A copy that failed its checksum counted as no copy.

**Fix.** A start first tries to mend such a copy, by flipping each bit and by taking the commit's bytes wherever the two differ. The checksum says whether that worked, and the commit is then put back as usual.
If it fails, and the copy fits in one sector or its first fields are faulty although that sector was written, the log is damaged. A start also erases the faulty copies of the commits that it discards, so that none is mended later.

**Not chosen.** Calling every bad copy beside a bad commit damage: a power cut can tear both, and must need no operator. Calling it damage if the two are nearly equal: a lost sector holds an older copy, which can differ by one bit.

**What stays.** A copy that is wiped or beyond mending is [bug 13304](13304-damage-beyond-mending-erases-a-commit.md).

**Tests.** `a_bad_bit_in_a_commit_and_another_in_its_copy_erase_nothing`, `a_lost_commit_with_a_bad_bit_in_its_copy_and_bad_bytes_in_both_erase_nothing`, and for the other side `a_power_cut_that_tears_a_commit_and_its_copy_is_no_damage`.

**Cost.** None while the node runs, and no change of format. A start after a torn copy sums it once for each of its bits, which is 8 MB for a usual copy and 8 GB for the largest.
