# 11: a closing slot is reopened, and the node aborts

Status: fixed

**Found by** a model that followed up a lead from reading.

**How it showed.** SIGABRT with "an incomplete set has a row". It took a trimmed log with over 4,096 skipped slots, and a slot with many incomplete sets that closed while a worker was recovering some of them.

**Cause.** A slot with many drops to log is closed at the owner at once, and gets its `Closed` record later. When a new segment made the sequencer fill old holes, it sent the owner its list of closed slots, which replaced the owner's own and lacked that slot.
A copy of a fragment then opened a set anew, the worker marked the new row as finished, and the slot's second closing left the set behind without a row.

**Fix.** The owner adds the list to its own, so nothing ever reopens a slot there. It was also suggested that a finished recovery should check its row's state. With no way to reopen a slot, that row can only be its own, so the check would never fire.

One difference between the two remains. While a peer's late block is being logged, the owner is told to close its slot. If that logging is cut short, the slot takes no packets until a restart, and the block is fetched from the peer again.

**Tests.** `a_slot_that_is_still_logging_its_drops_stays_closed_when_a_trim_renews_the_owners_list` failed without the fix. The script `reopened_slot_stops_node` passed three times on real processes, for 60 s each.

**Cost.** None.
