# 3041: a resumed call erases another consumer's place

Status: fixed

Found by a model testing the fix of [2010](2010-catching-up-trims-unread-events.md).

**How it showed.** After a restart, one consumer failed over to the node, or resumed twice from one cursor. Another called 20 s after the start, and got `too_old`.

**Cause.** Any call with a cursor erased the nearest place after it, whoever had left that.

**Fix.** A cursor of another log erases nothing. Nor does one at whose place an earlier call resumed and then read on.

**A wrong try (16580597).** It kept the oldest of all places after the cursor until as many consumers were back. A model testing it found two regressions. A restart forgot the later places, which cost a consumer its events. And one `tail` that had been run once made the node wait 30 s for a subscriber that was back.

**Not chosen.** A name in the cursor would be exact, but cursors would then differ between consumers and grow.

**What that left.** One that went back to an older cursor than its last could still be taken for another. Bug 3047's fix replaced these rules with names.

**Tests.** `a_consumer_that_resumes_twice_erases_no_others_place`, and `resumed_call_takes_anothers_place.py`. `restart_forgets_absent_place.py` and `returned_subscriber_delays_readiness.py` guard against the wrong try.

**Withdrawn in 0.8.** The node no longer keeps anything for a subscriber, and [the log trims whoever is reading](../the-log-trims-whoever-is-reading.md). The code and tests that did so are gone.
