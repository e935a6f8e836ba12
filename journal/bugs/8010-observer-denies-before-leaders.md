# 8010: an observer with its own clock denies a block before it has leaders

Status: fixed

Found by a model testing 0.7.0.

**Cause.** Its clock gave it a tip, so it caught up at once, with no slot that had a leader.

**Fix.** A fetch or History is refused as `catching_up` until the first leaders have come.

**Test.** None of its own in this repository. It needs a slow link to the upstream.
