# 415: with a quick peer, catching up still trims what a consumer had left unread

Status: open

**Found by** a model testing the newest fixes. It is what is left of [327](327-catching-up-trims-past-a-refused-consumer.md).

**Trigger.** A consumer is half to two thirds of an 8 MiB log behind, and calls all the while as its node restarts and catches up from a quick peer.

**How it shows.** The consumer gets `too_old`, in 5 of 12 runs. With the peer cut off for the first 0.7 s, it did in none of 6. docs/guarantees.md allows `too_old` beyond a quarter of the log, and one run within a quarter passed.

**Cause, from reading.** Not confirmed. In 4 of the 5 runs the node had refused the consumer before the trim. So the window's requests were probably out already, or the look-up of the cursor's place was passed over (`try_acquire`).

**Proposed fix.** Check the unread part of the log when old slots are written, and not only when they are asked for. Let a refusal wait for its look-up. No fix has been tried yet.

**Test.** CI runs `catching_up_outruns_consumer.py` and expects it to fail. It is a race, so the script restarts several nodes in turn.
