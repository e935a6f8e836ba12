# 5003: a few large blocks after a start cost a subscriber its place

Status: fixed

It came with a try at [bug 3805](3805-subscribers-served-before-catching-up.md) (fab6b06e). A model that tested that try found it, and no release had it.

**How it showed.** With a log of 32 MiB, a subscriber that called 15 s after the start got `too_old`. Live blocks alone would have left its place.

**Cause.** The node took the pace of one leader's turn for that of the next 28 s, and so gave the place up.

**Fix.** That try was taken out. Serving early loses nothing, and this lost events.

**Test.** `short_burst_dooms_place.py`.

**Withdrawn in 0.8.** The node no longer keeps anything for a subscriber, and [the log trims whoever is reading](../the-log-trims-whoever-is-reading.md). The code and tests that did so are gone.
