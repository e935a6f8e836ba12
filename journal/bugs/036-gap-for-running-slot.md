# 36: a `gap` for the slot that is under way

Status: fixed

**Found by** the simulator, in [seed 20967](../last-seeds-of-0.5.0.md). A model testing the known limits then showed it on a real node.

**How it showed.** A log of 1 MiB had three fragments of the current slot, and trimmed them. A consumer that it had overtaken got a `gap` for that slot.

**Cause.** An overtaken consumer gives up every slot that had begun before the oldest checkpoint, and those of which it has nothing become a gap. That went by the log alone, which can't tell a past slot from a running one.

**Fix.** A subscription now knows the tip. Begun slots from the tip on, up to 64 of them, end for it as `abandoned: lost`. That is true: the trim abandons such a slot in the log too, so a consumer that kept up gets `abandoned` as well. A fill asks History for it either way.

Having the checkpoint say which open slots have had a range was suggested. It changes the format, and does not help once the trim has closed the slot, since the checkpoint then lists it with the finished ones.

**Tests.** `a_trimmed_slot_that_is_still_under_way_is_lost_and_in_no_gap` and seed 20967 failed without the fix. The seed is now the test `an_overtaken_consumer_gets_no_gap_for_the_current_slot`. The script `trim_gaps_running_slot` passes on real processes.

**Cost.** None. A trim still closes such a slot, so a lone node with so small a log gets no more of it.
