# 12201: a fill from validators starves older holes, which are then lost

Status: fixed

Found by a model testing the node beside Agave 4.4.0, where two outages in a row cost 181 of 500 final blocks.

**How it showed.** While an outage was filled, an older hole got no request, ended after a window's length, and was never asked for again (11034). A first start also lost the oldest part of its minute.

**Cause.** Requests went newest slot first until the rate limit was used up, which a fill always does. The hold on an owed slot ran out after 30 s, asked for or not. Only slots above the log's floor counted as owed, and the floor is the lowest slot seen.

**Fix.** One turn in four begins with the owed slot that has waited longest. Its 30 s run only while it is asked for. Slots are owed down to the first window's tail. An ended slot is still asked for: see [whole blocks from validators](../whole-blocks-from-validators.md).

**Cost.** A fill beside an older hole is up to a quarter slower.

**Tests.** `an_older_hole_does_not_wait_for_a_fill` and `an_owed_slots_timer_stands_still_while_no_validator_can_be_asked` in `keelway-gossip`. `a_slot_that_has_ended_is_still_asked_for_and_comes_late` and `a_first_start_gets_all_of_its_window_though_that_moves_on` in `crates/keelway/tests/epochs/gossip.rs`. The fix was tried on mock validators only.
