# 3022: a relay passes permitted fragments on twice after a restart

Status: fixed

Found by a model testing the changes since 6c29d806, which does not have it. It came with the fix of [bug 930](930-a-late-permit-is-ignored.md).

**Trigger.** A substitute restarts, and the leader's packets with their permits come to it again within 8 slots.

**How it showed.** It passed 6 of 30 fragments on a second time, after a clean stop.

**Cause.** The workers pass over a packet whose set is logged or whose index has a stored mark. The relay then takes it for a late permit, and its marks of those are only in memory.

**Fix.** A node whose log has any slot ignores late permits up to the end of its first regular window, or up to the log's highest slot if that is higher. The log's highest slot alone would miss a slot that was relayed but had no record yet.

An empty log needs no such guard. A clean stop logs a `drop` for each incomplete set: a new node that had only those passed on 0 of 78 fragments again. What a crash repeats is bug 97.

**Not chosen.** Storing the marks at a stop would leave the repeats after a crash.

**Cost.** For about 6 s after a restart, a substitute does not pass on a fragment that it already had, as in 6c29d806 at all times. Permits that come in time work as before.

**Tests.** `a_late_permit_sends_nothing_of_a_slot_that_an_earlier_run_may_have_relayed`, and `permit_replayed_after_restart.py`.
