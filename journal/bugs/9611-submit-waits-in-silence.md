# 9611: `submit` waits in silence, or names an old cause

Status: fixed

Found by a model that tested full and frozen disks.

**How it showed.** On a full disk it tried again for a minute and named no cause. At a frozen node it said nothing at all. While it waited for a turn, it printed the cause of 3 s before, such as "can't reach a node" of one that ran.

**Cause.** Only the wait for a turn was reported, by calls without a time limit, and each answer was printed after the pause.

**Fix.** Each wait is reported with its present cause. `Leader::on_retry` gives the cause of each new try.

**Test.** `submit_says_why_it_tries_again_or_gets_no_answer`.
