# 24: embedded `stop` does not return while a write hangs

Status: fixed

**Found by** a model testing the clients.

**How it showed.** With the log's write held up, `health` said so, and `stop` had not returned 30 s later. The manual promises an error.

## Cause

`stop` joined the threads and waited for the pool with no bound.

## Fix

After 10 s, a stop gives up if the log's write counts as hung. It fails the node, so that no later step calls the stop clean, ends the subscriptions, and returns `StopHangs`. If the ledger has ended and another thread or a job of the pool hangs, it returns without them.
Nothing can end the write itself, so the port and the folder stay taken until it returns.

Giving up at once, as `health` does after 2 s, would turn the stop of a slow disk into a crash.

## Tests

`a_stop_gives_up_on_a_write_that_hangs` failed before the fix. The script `stop_waits_for_hung_write` passes.

## Cost

A stop polls its threads every millisecond. A write that would have ended after more than 10 s now makes the stop unclean.
