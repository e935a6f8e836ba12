# 2215: a client that connects during a clock jump silences the entries for everyone

Status: fixed

Found by a model testing `Follow` and the entries.

**How it showed.** `entries_silent_after_clock_jump.py`. The clock was ten minutes fast for 2 s. The client that connected then, and each later one, got nothing.

**Cause.** All clients share one live follower, which started at the tip of that moment.

**Fix.** After a jump ahead, and until the chain bears the clock out, a live call starts as in [bug 2204](2204-a-live-follower-starts-at-a-wrong-tip.md).

**Tests.** `a_clock_that_has_jumped_ahead_sets_no_live_start`, and the script.
