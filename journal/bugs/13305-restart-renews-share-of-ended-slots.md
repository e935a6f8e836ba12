# 13305: after a restart, ended slots take more than half of the log

Status: fixed

Found by a model testing the fix of 12201. No release had it.

**Cause.** Only memory said which ended slots had not fitted in a fill's half of the log. After a restart they were downloaded, trimmed older blocks, and once the log refused them were downloaded again and again.

**Fix.** A downloaded block is logged only if the slots after it fit in half of the log, which the log itself shows. The first that does not ends the asking for all older ones.

**Test.** `ended_slots_are_downloaded_down_to_the_first_that_the_log_has_no_room_for` in `keelway-gossip` has the second part. The first was checked only with the finder's script.
