# 4813: an old backlog outruns a slow link

Status: fixed

The fix of [bug 4811](4811-paced-backlog-leaves-window.md) brought this part of bug 4801 back, and a model that tested that fix found it.

**How it showed.** A member on 20 Mbit/s missed four large blocks and then 80 tiny ones. The node behind its `forward-to` got none of the four, as before 4801's fix.

**Cause.** From the window's midpoint on, a backlog sent 1.25 blocks a slot, however much time was left.

**Fix.** Each owed slot is due 2 s before it leaves the window. A backlog keeps to `upload` while that meets every slot's deadline. Otherwise it sends 1.25 blocks a slot, until the rest needs two thirds of the time that is left.
So both a slow and a fast link get all that the upload can carry in time. Past that, a fast link still gets all, and a slow one loses the oldest blocks.

Other traffic and parity are foreseen from this backlog's past, but never scaled up. One large live block would otherwise look like a full link, and start a hurry that loses blocks.
The rule of a quarter faster than new fragments is gone, since the pace in blocks covers it.

**Cost.** A receiver on a faster link than `upload` gets the end of an old backlog later. In `paced_backlog.py`, the latest block came 50 s after its slot, in a window of 60 s. So a further pause of the node, or a shorter window at the receiver, costs it blocks sooner.
The node does not know a receiver's window. It takes it for its own, and gives a slot that has left that half a window. In the window's older half, each step looks through all owed runs.

**Not built.** Spreading the excess evenly over the backlog would spoil every block on a slow link, once parity no longer covers the loss.

**Tests.** `short_old_backlog.py` and `a_backlog_keeps_to_the_upload_while_that_meets_its_deadlines`.
