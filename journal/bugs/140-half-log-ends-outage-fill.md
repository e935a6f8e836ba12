# 140: an outage of over half the log is left to History

Status: fixed

It was a known limit of 0.5.0, and a model showed it on real nodes.

**Trigger.** A node misses more than half of its log's worth of blocks.

**How it showed.** The rest end in a `gap` with no `late`, though its consumer keeps up. History gives them.

**Cause.** An outage had one budget of half the log, which was never renewed (repair/src/budget.rs). The contract allows this, since the limit keeps a fill from trimming what is unread.

**Fix.** The budget is renewed once the tip has moved on by a window, a consumer is connected, and each connected one has read the log to within a second. The next half then comes as `late`. An outage of more than the whole log still stopped, which was [bug 217](217-outage-over-a-log-stops.md).

A renewal after a pause alone would trim what a slow or absent validator has not read. Without the wait of a window, the fill could push out slots that peers still repair from this log.

**Test.** `slots_that_were_left_to_history_get_a_new_budget_once_the_window_and_the_consumers_have_moved_on`, seen to fail with its planted fault. `half_log_ends_outage_fill.py` passes. The simulator never renews a budget.

**Cost.** The node knows only the consumers that are connected. One that stays away for a window after the fill, while another keeps up, can now get `too_old`. It would have needed History for the rest anyway.
