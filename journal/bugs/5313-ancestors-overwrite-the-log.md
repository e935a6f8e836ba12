# 5313: a follower's ancestors overwrite the whole log

Status: fixed

It came with the fix of [bug 4202](4202-ancestor-past-the-fill-is-not-logged.md) (0bcf6e4a). A model that tested that fix found it, and no release had it.

**How it showed.** After an outage larger than the log, all 180 missed blocks were logged. A new subscriber got `too_old` for a slot that was 12 s old.

**Cause.** The room before the last 30 s had no slack, so a trim could come while some seemed to be left. That room was then measured from the oldest segment still kept, so each trim gave more.

**Fix.** It leaves two segments of slack, and is 0 once the segment to be spared has gone.

**Cost.** Two segments fewer of ancestors are logged.

**Test.** `ancestors_and_fill_overrun_log.py`.

**Since 0.8,** [the log trims whoever is reading](../the-log-trims-whoever-is-reading.md), and an old block is logged if it trims only older slots.
