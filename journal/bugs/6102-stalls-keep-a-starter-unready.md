# 6102: disk stalls keep a starter unready without end

Status: fixed

Found by a model testing earlier fixes. The fix of bug 4315 caused it.

**How it showed.** Two of three members started, and the third machine was off. One whose disk stalled for 1.5 s in every 20 was not ready after 100 s.

**Cause.** Silent peers shared the deadline of peers that deliver, and each stall restarts that.

**Fix.** They have a deadline of their own, which no stall moves.

**Tests.** `stalls_keep_starter_unready.py` and `stalls_do_not_prolong_the_wait_for_silent_peers`.
