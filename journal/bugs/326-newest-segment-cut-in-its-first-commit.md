# 326: a newest segment that is cut inside its first commit stops the start

Status: fixed

**Found by** a model testing the fix of bug 281.

**How it showed.** With the spare file beside it, the start said "damaged or missing at byte 0". A cut at 0 bytes or after that commit started.

**Cause.** Only a file without any head counted as emptied.

**Fix.** A file that ends before the end that its first head states is a rollback too.

**Test.** `a_newest_segment_that_is_emptied_or_gone_is_a_rollback_beside_its_spare_too` now has such a cut, and failed without the fix.

**Cost.** None.
