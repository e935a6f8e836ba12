# 5002: the wait for a subscriber's place lets consumers in too early

Status: fixed

Found by the audit's check `caught-up`, in `sized-log`. It is a needless way into [bug 3805](3805-subscribers-served-before-catching-up.md).

**How it showed.** With a log of 2.7 windows, a node that had been down for a window served consumers 2 s before it had caught up.

**Cause.** Since [bug 4201](4201-wait-for-a-place-outlasts-the-peers-logs.md), the window waits for a doomed place until live blocks have taken 2/8 of the log. The window takes 3/8 more, and at 5/8 the node lets consumers in.

**Fix.** That wait also ends once the log's growth and the rest of the window make half of the log. Live blocks must have taken 1/16 by then, or their pace is a guess.
The window's size is a peer's word, so it counts only up to what live blocks bring in that time.

**Cost.** A subscriber whose place live blocks will trim within the 30 s can get `too_old` sooner. At default settings and full load, that is 26 s after the start at the earliest, by arithmetic.

**What failed.** The first try left out the growth. As the window came in, less was owed, and the wait began again.

**Tests.** `wait_for_place_outlasts_peers_log.py missed=30`, and `the_window_stops_waiting_only_for_a_place_that_live_blocks_will_trim_anyway`.
