# 240: clients of the API take a small node past `memory-limit`

Status: fixed

Found by a stress run of `the_smallest_limit_holds_with_the_worst_clients_and_a_lying_leader`, which once peaked at 100 MiB of 98. Usual runs gave 89 to 96.

**Cause, by reading.** Sets borrowed all but 1/16 of the limit, which is 6 MiB there. Clients can take 14 MiB before the next measurement has had sets dropped.

**Fix.** Sets leave at least 16 MiB free, but never over a sixth of the limit, so that none is dropped while a quarter is free. Limits from 256 MiB on are as before.

**Test.** `at_the_smallest_limit_the_sets_leave_free_all_that_the_api_may_take`. It checks the arithmetic, since the overshoot itself is a race. The test that showed it now peaked at 80 to 87 MiB in 18 runs, six at once on three cores.

**Cost.** At the smallest limits, sets borrow up to 10 MiB less.
