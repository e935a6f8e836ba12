# 994: a subscriber that does not come back delays catching up

Status: fixed

Found by the audit's scenarios `cluster`, `big-blocks` and `sized-log`, which failed in four runs of four. It is the cost of [bug 415](415-catching-up-outruns-a-consumer.md)'s second fix, which we had accepted without running them.

**Trigger.** A subscriber left off near the oldest part of a full log. The node restarts, and has over 1/64 of its log to fetch.

**How it showed.** The audit failed with "node 5 is not ready after 30 s". That node served live blocks at once, and fetched one missed block within 60 ms. It fetched the other, which the new ones descend from, after 30.0 s. No block was lost.

**Cause.** For 30 s, the node fetched nothing that would bring the trim near a remembered place. The audit's sleeping consumer holds such a place, as a `tail` that was run once would.

**Two promises meet here.** A start spares each place for 30 s. After 30 s down at full load, it is also to be live within 30 s, which needs its window in the log. If the window's blocks would trim a place, and the log may not pass its limit, both can't hold for a consumer that never calls.
Waiting costs time and trimming costs events, so the node waits.

| Try | Verdict |
| --- | --- |
| Wait 6 s | It broke the promise of 30 s. A consumer that called after 10 s got `too_old`. |
| Give each place a clock, which runs while its consumer is behind and reads nothing, and let the window wait only for places under 30 s (f0ee7a1c) | It narrowed the same promise, and a tester found that the time in which the node refused a consumer counted against it. The audit's `sized-log` still waited 30 s, for subscribers that had just left. Removed. |
| Let the window's blocks wait 6 s, and older ones 30 (a542c2fa), or so only beside a far consumer that has not called (7d51ecc5) | The node was ready in time, but `catching_up_outruns_consumer.py late=20` got `too_old` with both. With the second, `sized-log` still failed. Removed. |
| Keep a window's room free in the log | Not built. It takes over a third of the default log from every node, at all times. |

**What is fixed.** The wait used to let every subscriber in before the node had caught up, and so did one far consumer's call. That was a wrong answer, which the audit's `caught-up` saw 28 times in one run.
Now only a subscriber that resumes half the log behind is let in, and only for the events from before the start. Blocks behind the window also leave the window its room, so they can't cause the wait.

The wait also lost blocks where logs are short, which is [bug 4201](4201-wait-for-a-place-outlasts-the-peers-logs.md), and held up new ones, which is [bug 4210](4210-new-blocks-wait-for-a-place.md).
[The audit's violations](../what-the-audit-found-beside-full-logs.md) are partly traced.

**What is left.** The wait itself, of up to 30 s, for a place that live blocks leave in the log. No design ends that. In the script, the place and the window take 47 blocks, and `log-limit` has room for 37.
Until the 30 s are over, the node can't tell this subscriber from one that calls at the last moment. Files beside the log would not help, since fetched blocks count against the same limit.

**Tests.** `a_consumer_that_is_half_the_log_behind_reads_its_old_events_and_nobody_gets_more` and `older_slots_leave_the_window_its_room_before_a_consumer_and_no_wait_lets_consumers_in`.
`absent_subscriber_delays_readiness.py` shows what is left, and `refused_consumer_counts_as_idle.py` guards against the second try.

**Fix, in 0.8.** The promise to spare a place is withdrawn, and [the log trims whoever is reading](../the-log-trims-whoever-is-reading.md). So nothing waits. `absent_subscriber_delays_readiness.py` passes.
