# 4205: a subscriber that waits for a slow start loses live blocks

Status: fixed

It came with a fix of [bug 3805](3805-subscribers-served-before-catching-up.md) (85d1fd9f). A model that tested that fix found it, and no release had it.

**How it showed.** Only calls with a cursor or a slot got the events that the log was about to trim. A plain `tail` lacked 51 of 92 blocks, or ended with `too_old`.

**Fix.** That fix was taken out, so bug 3805 is open again.

**Test.** `slow_catch_up_consumers.py`.

**Withdrawn in 0.8.** The node no longer keeps anything for a subscriber, and [the log trims whoever is reading](../the-log-trims-whoever-is-reading.md). The code and tests that did so are gone.
