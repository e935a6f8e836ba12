# 4202: an ancestor that repair is not fetching comes unlogged

Status: fixed

Found by a model whose test for [3044](3044-ancestors-without-room-are-not-logged.md) failed in one run of three.

**How it showed.** A node missed 28 blocks, with a log that holds 37. A follower got them all, and after a kill the log lacked 6.

**Cause.** The log takes a slot behind the window only once it has ended, or while repair is fetching it. Repair stops at half of the log, and needs a moment to begin. Any other slot passed for one that the log can't take.

**Fix.** The window admits such an ancestor's slot while it is being logged, if that trims nothing that a consumer may still want. That is each known place, also of a consumer that is away, and all that was logged in the last 30 s or before consumers were let in.
An ancestor that has no such room still comes unlogged, which is bug 3044.

**Tried first (c5c6ccf6).** The same without any budget, which bred [bug 4203](4203-ancestors-overwrite-the-log.md). Both scripts now pass.
Giving the last 30 s the margin of a consumer's place left one or two blocks unlogged in 14 of 16 runs. They need none, since live blocks push them out only as fast as they age.

**Not built.** Charging ancestors to the half of the log that an outage may take. Repair has used that half up, so it would have changed nothing here.

**Cost.** A follower's ancestors can take more than half of the log, so History loses its oldest blocks sooner. Each of them now waits for a sync.

**Tests.** `idle_subscriber_makes_blocks_undurable.py tail=0 missed=28`, and `a_segment_is_recent_until_consumers_have_had_the_time_to_return` for the 30 s. A test with embedded nodes passed without the fix too, so it was dropped.

Its first form bred [bug 5313](5313-ancestors-overwrite-the-log.md).

**Since 0.8,** [the log trims whoever is reading](../the-log-trims-whoever-is-reading.md), and an old block is logged if it trims only older slots.
