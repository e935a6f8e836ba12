# 129: old damage in the other node's log hangs a failover
Status: fixed

**Found by** a model testing the clients.

**How it showed.** An up-to-date consumer moved to a node with one flipped bit in an old proof, or with an old segment cut short, and got no new block.

**Cause.** Another log is read from its oldest segment. A proof was read before the cursor was asked whether it had had it, and a segment that could not be listed ended the subscription.

**Fix.** A proof is read only if the conflict is given. A segment that can't be listed is stepped over by the rule for a trim: the next checkpoint must show that the consumer lacks no slot from before it. Any other consumer still gets `damaged_log`.

That alone is not enough. The endings in the segment stay unread, and a later subscription looked for unread endings only before the oldest checkpoint, so a parent among them would get no event. The cursor therefore remembers the segment that it stepped to.

**Tests.** `damage_in_what_the_consumer_had_from_another_log_costs_nothing` and `a_parent_whose_ending_is_in_damage_that_was_stepped_over_gets_a_gap`. I saw both fail without the fix.

**Script.** `failover_stuck_on_old_damage.py` passes.

**Cost.** A conflict that only the damaged segment holds is not given, as after a trim. A cursor grows by a byte.
