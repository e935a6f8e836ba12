# 550: a start that fails waits for good on a full standard error
Status: fixed

**Found by** a model that looked for the mistake of [bug 514](514-another-users-pipe-blocks-the-stop.md) elsewhere.

**How it showed.** With a bad setting and a full pipe as standard error, `keelway run` did not exit.

**Cause.** `main` printed the error with a write that waits. The node's signal handlers were still in place, so SIGTERM could not end that wait.

**Fix.** The error goes through the same queue as the node's other lines, which waits 250 ms at most.

**Test.** `a_start_that_fails_exits_though_standard_error_is_full` failed without the fix.
