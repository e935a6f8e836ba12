# 12102: a change of log during one seat's outage leaves a silent hole

Status: fixed

Found by a model testing several proposers.

**Trigger.** The node hears nothing of one seat for long. Before that seat is heard again, the consumer fails over, or its node is wiped.

**How it showed.** Of 600 missed ancestors, 216 were named by no event, though the new log had a `gap` for each.

**Cause.** A cursor fills in its oldest holes, and on a new log all that counts as ended is a filter for repeats. So the log's gaps for those holes passed for repeats.

**Fix.** What a cursor has forgotten never counts as told. If a log's `gap` or `abandoned` meets such a slot, the consumer gets a `gap` with `maybe_had`. So it does if a trim takes such events before it has read them.
The random test then found one more way: the new log's gaps reach its floor, and the outage goes on below among forgotten slots. All of those are now named in doubt too.

**Tests.** `a_failover_during_a_seats_long_outage_hides_none_of_its_blocks`, and `no_outage_failover_wipe_or_trim_leaves_a_silent_hole`, which holds random runs against a consumer that forgets nothing.

**Cost.** After a change of log, that log's old gaps can come with `maybe_had` for slots that the consumer has had. A cursor's text is unchanged.
