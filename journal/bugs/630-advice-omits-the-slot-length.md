# 630: the advice for a wrong clock leaves out the slot length

Status: fixed

**Found by** a model that tested the slot length on real processes, before any release had it.

**How it showed.** A node with a wrong `slot-ms` refused every packet. `status` said to set the clock or to correct `genesis-unix-ms`, though both were right. Moving genesis would have helped only until the tip had drifted off again.

**Cause.** The advice was written when only those two decided the clock's tip.

**Fix.** It names `slot-ms` too.

**Test.** `the_fix_for_a_wrong_clock_names_each_setting_that_moves_its_tip` failed without the fix.
