# 994: a subscriber that does not come back delays catching up

Status: fixed

Found by the audit's scenarios `cluster`, `big-blocks` and `sized-log`, which failed in four runs of four. It is the cost of [bug 415](415-catching-up-outruns-a-consumer.md)'s second fix, which we had accepted without running them.

**Trigger.** A subscriber left off near the oldest part of a full log. The node restarts, and has over 1/64 of its log to fetch.

**How it showed.** The audit failed with "node 5 is not ready after 30 s". That node served live blocks at once, and fetched one missed block within 60 ms. It fetched the other, which the new ones descend from, after 30.0 s. No block was lost.

**Cause.** For 30 s, the node fetched nothing that would bring the trim near a remembered place. The audit's sleeping consumer holds such a place, as a `tail` that was run once would.

**The first try** cut the wait to 6 s. That broke the promise of 30 s, and the node still let every subscriber in while it waited, before it had caught up. The audit's `caught-up` failed on that.

**Two promises meet here.** A start spares each place for 30 s, and it is ready within 30 s, which needs its window in the log. If the window's blocks would trim a place, and the log may not pass its limit, both can't hold for a consumer that never calls.

**Fix.** Each place has a clock. It runs while the node does, and the consumer is behind and reads nothing. It is stored with the place.

- Blocks behind the window wait for every place, for 30 s after a start. That delays no readiness, and they leave the room that the window needs.
- The window's blocks wait only for a place whose clock is under 30 s. A consumer past that has had its time, and a node that had stayed up would have trimmed the same events for the same blocks. It is told `too_old`, which is true.
- A wait lets consumers in only if the one that is in the way calls.

| Option | Verdict |
| --- | --- |
| The window waits 30 s for every place | A `tail` that was run once, minutes ago, stalls the validator for 30 s. |
| The window never waits | It brings back bug 415 for a consumer that is reading, but far behind. |
| Give followers the window unlogged meanwhile | The node would answer before it has caught up, and peers could not repair from it. |

**What remains by design.** A subscriber that was reading, within a window's bytes of the trim, and that dies with the node, holds readiness for up to 30 s.

**Tests.** `the_window_waits_only_for_an_awaited_consumer_and_lets_it_in_only_if_it_calls`, `time_counts_against_a_consumer_only_while_it_is_behind_and_reads_nothing`, and the audit's `cluster` and `sized-log`.
