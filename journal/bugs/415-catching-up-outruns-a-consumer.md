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
A consumer that is far behind can still get `too_old` if it first calls over a second after the start, or is within 1/64 of the log from the trim.
