# 6003: an observer's own search overwrites its log

Status: fixed

It came with the fix of [bug 5602](5602-observer-never-mends-a-gap.md). A model that tested that fix found it, and no release had it.

**How it showed.** The upstream had lost more blocks than the observer's log holds, and their holder answered only after the `gap`. A subscriber that was away for 20 s got `too_old`.

**Cause.** The search logged each block as for a follower. That spares only connected consumers, once the slot has ended.

**Fix.** No consumer waits for these blocks, so the search always spares each consumer's place and the last 30 s.

**Cost.** After an outage larger than the log, the blocks come in turns, 30 s apart. While a subscriber that has left for good has its place near the log's start, none comes.

**Test.** `observer_search_overruns_log.py`.
