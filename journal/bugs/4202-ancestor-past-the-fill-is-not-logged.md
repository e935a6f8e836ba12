# 4202: an ancestor that repair is not fetching comes unlogged

Status: open

Found by a model whose test for [3044](3044-ancestors-without-room-are-not-logged.md) failed in one run of three.

**How it showed.** A node missed 28 blocks, with a log that holds 37. A follower got them all, and after a kill the log lacked 6.

**Cause.** The log takes a slot behind the window only once it has ended, or while repair is fetching it. Repair stops at half of the log, and needs a moment to begin. Any other slot passed for one that the log can't take.

**What was tried (c5c6ccf6).** The window admitted any lacking ancestor's slot while it was being logged. Removed for [bug 4203](4203-ancestors-overwrite-the-log.md).

**A fix to try.** The same, with ancestors charged to the half of the log that an outage may take. Past that half they would still come unlogged.

**Test.** `idle_subscriber_makes_blocks_undurable.py tail=0 missed=28`.
