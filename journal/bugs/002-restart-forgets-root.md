# 2: a clean restart forgets the host's root for one tick, and closes a slot that the root holds

Status: fixed

**Found by** two models, one testing a lone node's core and one its disk.

**How it showed.** The root held a slot that had expired with one set missing. After a restart that set was ignored, by UDP and by `SubmitFragments`, and no `late` came.

**Cause.** It is the early tick of [bug 1](001-restart-abandons-newest-slots.md). With the clock's tip that window was plausible, but it had no root, so every expired slot behind the clock's tail was closed.

**Fix.** `Ledger::start` restores the tip and the root before it ticks.

**Why the simulator missed it.** It restarted nodes in the same wrong order, and had hosts with roots. But it checked only when a slot may expire, and never when one may close. In a cluster the block then came late from a peer, which hid the loss.
It now fails a run in which a slot that awaits a late block is closed above the logged root, unless a trim or a conflict did that. With the old order put back, 8 of seeds 0 to 599 fail (47, 89, 95, 200, 316, 389, 408 and 441).

**Tests.** `an_expired_slot_that_the_root_holds_still_collects_after_a_restart` failed with the old order. The scripts `restart_closes_held_slot` and `start_forgets_root` pass on real processes.

**Cost.** None.
