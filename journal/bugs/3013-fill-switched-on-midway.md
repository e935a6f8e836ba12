# 3013: `fill_gaps()` on a subscription that has begun ends with `too_old`

Status: fixed

Found by a model testing the operator's tools and the clients.

**How it showed.** The consumer got that error once it fell behind the log, where any other fill gets a gap and goes on.

**Cause.** `fill_gaps` changed the next request but kept the open call, which lacked `gap_if_too_old`.

**Fix.** It calls again.

**Tests.** `a_fill_that_is_switched_on_midway_tells_the_node`, and `fill_switched_on_midway.py`.
