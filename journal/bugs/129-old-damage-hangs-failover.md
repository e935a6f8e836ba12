# 129: old damage in the other node's log hangs a failover

Status: open

**Found by** a model testing the clients.

**How it showed.** An up-to-date consumer moved to a node with one flipped bit in an old proof, or with an old segment cut short, and got no new block.

**Cause.** Another log is read from its oldest segment, and a proof was read before the cursor was asked whether it had had it.

**Done.** The proof is read only if the conflict is given. failover_stuck_on_old_damage passes with `how=proof`. That has no test in the project.

**Left.** `how=cut`. Stepping over a damaged segment as over a trim is not enough: the endings in it would be unread, and a later subscription looks for unread endings only before the oldest checkpoint.
A parent among them would then get no event. The cursor would have to remember the stretch.
