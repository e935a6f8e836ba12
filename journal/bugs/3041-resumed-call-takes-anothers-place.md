# 3041: a resumed call erases another consumer's place

Status: fixed

Found by a model testing the fix of [2010](2010-catching-up-trims-unread-events.md).

**How it showed.** After a restart, one consumer failed over to the node, or resumed twice from one cursor. Another called 20 s after the start, and got `too_old`.

**Cause.** Any call with a cursor erased the nearest place after it, whoever had left that.

**Fix.** A cursor of another log erases nothing. One of this log may be of any consumer that left off after it, so the oldest of those places stays until as many have come back.

**Not chosen.** A name in the cursor would be exact, but cursors would then differ between consumers and grow. If no call erased a place, every client that reconnects would make the next start wait 30 s.

**Cost.** The wait of [994](994-absent-subscriber-delays-catching-up.md) now also comes if a far consumer is back and a nearer one is not.

**What that leaves.** Two consumers that run at once from copies of one cursor count as two that are back.

**Tests.** `a_consumer_that_resumes_twice_erases_no_others_place_and_none_stays_once_all_are_back`, and `resumed_call_takes_anothers_place.py`.
