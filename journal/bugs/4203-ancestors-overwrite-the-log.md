# 4203: a follower's ancestors overwrite the whole log

Status: fixed

It came with a fix of [bug 4202](4202-ancestor-past-the-fill-is-not-logged.md) (c5c6ccf6). A model that tested that fix found it, and no release had it.

**How it showed.** After a cut of 60 blocks, a log that holds 37 took them all. A subscriber that had been away for 7.5 s got `too_old`. That fix had no budget.

**Fix.** That fix was taken out, so bug 4202 is open again.

**Test.** `ancestors_beside_subscriber.py how=away`.

**Since 0.8,** [the log trims whoever is reading](../the-log-trims-whoever-is-reading.md), and an old block is logged if it trims only older slots.
