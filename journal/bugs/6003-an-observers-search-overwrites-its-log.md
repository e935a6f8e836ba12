# 6003: an observer's own search overwrites its log

Status: fixed

It came with the fix of [bug 5602](5602-observer-never-mends-a-gap.md). A model that tested that fix found it, and no release had it.

**How it showed.** The upstream had lost more blocks than the observer's log holds, and their holder answered only after the `gap`. A subscriber that was away for 20 s got `too_old`.

**Cause.** The search logged each block as for a follower. That spares only connected consumers, once the slot has ended.

**Fix.** No consumer waits for these blocks, so the search always spares each consumer's place and the last 30 s.

**Cost.** [Bug 6009](6009-a-departed-subscriber-stops-the-search.md).

**A wrong guess.** We expected the blocks of an outage larger than the log to come in turns. Only 54 of 150 came, and 56 without the fix. That is about where the log first trims.

**Test.** `observer_search_overruns_log.py`.

**Since 0.8,** [the log trims whoever is reading](../the-log-trims-whoever-is-reading.md), and an old block is logged if it trims only older slots.
