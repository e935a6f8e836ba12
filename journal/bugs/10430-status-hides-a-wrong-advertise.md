# 10430: `status` shows the right address of a node with a wrong `advertise`

Status: fixed

Found by a model that knew only the manual, and diagnosed faults that a script had planted at random.

**How it showed.** With `advertise = "192.0.2.99:8002"`, `status` said `joining at 192.0.2.4:8002`, which was the true address. No line had the wrong one. The first guess was therefore a closed TCP port.

**Cause.** The row `role` has the address at which the member is known to be, which stays the listed one until peers accept another.

**Fix.** `MemberStatus` has `announced_address`, and `not_member` names it. The row stays, since its meaning is released.

**Tests.** `a_node_that_stays_joining_names_the_address_that_it_announces`, and a line of `a_spare_can_not_aim_its_primarys_stream_at_a_third_party`.
