# 9021: waiting starters never called a member again that had refused

Status: fixed

Found by a model testing the fix of bug 6008.

**How it showed.** Two of six members waited for the silent ones. A third, whose machine had refused their calls, then started with `--cold-start` and was ready. The two stayed unready.

**Cause.** Only silent peers were due again. That was harmless while the wait had an end.

**Fix.** While a node waits for silent members, every peer that has failed is due again, with the usual back-off.

**Test.** `a_waiting_starter_calls_a_peer_again_that_has_refused`.
