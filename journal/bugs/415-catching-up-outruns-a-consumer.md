# 415: with a quick peer, catching up still trims what a consumer had left unread

Status: fixed

**Found by** a model testing the newest fixes. It is what is left of [327](327-catching-up-trims-past-a-refused-consumer.md).

**Trigger.** A consumer is half to two thirds of an 8 MiB log behind, and calls all the while as its node restarts and catches up from a quick peer.

**How it shows.** The consumer gets `too_old`, in 5 of 12 runs. With the peer cut off for the first 0.7 s, it did in none of 6. docs/guarantees.md allows `too_old` beyond a quarter of the log, and one run within a quarter passed.

**Causes.**

1. The node learns of a consumer only when it calls, and the client retries every 100 ms. A quick peer made the log trim within 40 ms of the start.
2. While one refused cursor was looked up, others were passed over. Consumers retry in step, so that could hit the same one each time.
3. Fetches of whole blocks did not count towards the pause at 5/8 until they were logged. This was found by reading, and has no test of its own.

**Fix.** For a second after a start, a log that is over 5/8 full may grow by only 1/64 through fetching, whether or not the node is ready.
Open requests, running fetches and the next block all count. Live slots never wait. Each refusal waits for its look-up. The rules for readiness and for letting consumers in are unchanged.

| Option | Verdict |
| --- | --- |
| Check the unread part when old slots are written | Not tried. The writes come before the first call too. |
| Store consumers' places | Not tried. It misses a consumer that was not connected at the stop, as in the script. |
| Fetch nothing in the first second | Not tried. Every start with a full log would take a second longer. |
| Allow 1/16 of the log, without counting the next block | Failed in 11 of 27 restarts. That is over a segment, and the script's consumer is about one segment from the trim. |
| Allow 1/64, and count the next block | Chosen. It failed in none of 36 restarts. |

**Tests.** `a_start_adds_little_to_a_full_log_until_consumers_have_had_time_to_call` and `a_refused_consumer_counts_though_others_call_at_the_same_moment` failed without the fix. CI runs `catching_up_outruns_consumer.py`.

**Cost.** A start that has over 1/64 of a full log to fetch, which is 256 MiB by default, is ready up to a second later.

**What was left.** A consumer that first called over a second after the start still got `too_old`. A stock gRPC client backs off for longer than that. The root is that the node forgot its consumers.

**The second fix.** The feed knows each subscription's segment, and keeps it when the subscription ends, until a cursor resumes near it or it is trimmed. So it also covers a consumer that left before the stop, which was the objection above.
Places that are over 1/8 of the log behind go into the file `consumers`, so a node whose consumers keep up writes nothing. For 30 s after a start, no fetch brings the trim within 1/8 of the log of the oldest place, whether its consumer is away or is reading slowly. Consumers are let in as soon as a fetch has to wait.

| Option | Verdict |
| --- | --- |
| Wait until the consumer calls | Not built. A `tail` that was run once looks the same, and would keep a validator from its blocks until live ones had trimmed the place. |
| Wait for 30 s | Chosen. After that the consumer counts as away, as beside a running node, which would have trimmed the same events when those blocks came live. |

**Tests.** `catching_up_waits_for_a_consumer_that_was_far_behind_before_the_start`, and the script with `late=3`.

**Cost.** A consumer that never returns can delay catching up by 30 s, if its place is about to be trimmed and over 1/64 of the log is to be fetched. A smaller fetch never waits, so it can still trim a place that is within 1/64 of the log from the trim.

[Bug 994](994-absent-subscriber-delays-catching-up.md) and [bug 2010](2010-catching-up-trims-unread-events.md) have since changed whose places are stored, and which blocks wait.

The place of a consumer that was reading was at first taken too far on. See [801](801-place-runs-ahead-of-its-consumer.md).

**Withdrawn in 0.8.** The node no longer keeps anything for a subscriber, and [the log trims whoever is reading](../the-log-trims-whoever-is-reading.md). The code and tests that did so are gone.
