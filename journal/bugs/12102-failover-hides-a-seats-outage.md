# 12102: a change of log during one seat's outage leaves a silent hole

Status: fixed

Found by a model testing several proposers.

**Trigger.** The node hears nothing of one seat for long. Before that seat is heard again, the consumer fails over, or its node is wiped.

**How it showed.** Of 600 missed ancestors, 216 were named by no event, though the new log had a `gap` for each.

**Cause.** A cursor fills in its oldest holes, and on a new log all that counts as ended is a filter for repeats. So the log's gaps for those holes passed for repeats.

**Fix.** What a cursor has forgotten never counts as told. If a log's `gap` or `abandoned` meets such a slot, the consumer gets a `gap` with `maybe_had`. So it does if a trim takes such events before it has read them.
Nor does anything search under the new log's floor, or under a gap of the consumer's own. If a missed slot lies within 32 rounds of that floor, or an own gap that near to the forgotten slots, all forgotten slots below are named in doubt.
This replaces the rule of [bug 9925](9925-cursor-forgets-a-seats-outage.md), which went by the cursor's debts.

**What failed.** With only the first rule the random test passed its 12 seeds, and then failed one in twenty of further ones. Each lost a debt in another way: a gap over two seats owes only its first slot's, and a burst of gaps pushes out the lowest.
The rule that stands needs no debt.

**Tests.** `a_failover_during_a_seats_long_outage_hides_none_of_its_blocks`, and `no_outage_failover_wipe_or_trim_leaves_a_silent_hole`, which holds random runs against a consumer that forgets nothing.

**Cost.** After a change of log, that log's old gaps can come with `maybe_had` for slots that the consumer has had, and beside an empty seat so can one for all that the cursor has forgotten. A cursor's text is unchanged.
