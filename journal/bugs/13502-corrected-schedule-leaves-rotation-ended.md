# 13502: a corrected schedule leaves the rotation ended

Status: fixed

Found by a model testing the fix of bug 13201, which caused it.

**How it showed.** A first schedule file began too early by mistake, and was corrected to begin at a future slot. The node then had no leaders until that slot, through any restart.

**Cause.** The note of the rotation's end counted while any source named another leader, even one that was still to come.

**Fix.** The node drops the note if the tip is past it, and every other leader is still to come. Deleting old files never leaves that state, since the current file stays.

**Test.** `a_rotation_goes_on_if_the_schedule_that_ended_it_is_corrected_to_begin_later`.
