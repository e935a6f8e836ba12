# 4201: the wait for a subscriber's place outlasts the peers' logs

Status: fixed

Found by a model tracing the audit's scenarios `cluster` and `sized-log`. It is the part of [994](994-absent-subscriber-delays-catching-up.md) that lost blocks.

**Trigger.** Logs hold under about 80 s of the chain, subscribers have come and gone, and a node restarts.

**How it showed.** The node fetched none of its window for 30 s. Its peer had trimmed those blocks by then, so a subscriber that had kept up got a `gap` for 11 of 12.

**Cause.** The node waited for the oldest place. Live blocks trimmed that one, and it went on to wait for the next. It saved none of them.

**Fix.** The node measures how fast live blocks fill its log. Once they have taken a quarter of it, the window no longer waits for a place that they will trim within the 30 s anyway. Blocks behind the window still wait.
At default settings, 30 s of full load are a fifth of the log, so nothing changes there.

| Option | Verdict |
| --- | --- |
| Give such a place up at once | Not built. At default settings, a subscriber that calls after 10 s would lose events that it gets today. |
| End every wait at a quarter of the log | Not built. It gives up places that would have lasted. |

**Cost.** With a short log, such a subscriber gets `too_old` sooner than live blocks alone would make it: after 10 s at the earliest, in a log of 40 s.

**Tests.** `wait_for_place_outlasts_peers_log.py` and `the_window_stops_waiting_only_for_a_place_that_live_blocks_will_trim_anyway`.
