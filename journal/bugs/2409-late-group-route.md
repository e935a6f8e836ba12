# 2409: a group's route that comes late at boot leaves the node down for good

Status: fixed

Found by a model testing a public deployment.

**How it showed.** The route came 3 s after the start. The node had exited with 2, which the packaged unit never restarts.

**Cause.** The start waited only for a held port or a missing address.

**Fix.** It waits 30 s for a route too, and then exits with 1.

**Test.** `a_groups_route_that_comes_late_is_waited_for`, and `group_route_comes_late.py`.
