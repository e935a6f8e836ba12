# 10402: `status` finds nothing wrong with a node that may never lead

Status: fixed

Found by a model that planted faults in order to test the manual's page on diagnosis.

**How it showed.** A listed member with a wrong `advertise` got every block at its listed address, and was ready. Its role stayed `joining`, so `MayLead` never said yes. After 80 s, `status` still had no finding for that.

**Cause.** Only the row `role` showed it. `uncalled` does not apply, since peers go on calling the listed address.

**Fix.** The warning `not_member`, for a ready node with peers that is still `joining` 10 s after its start. It is no failure, since blocks do come, and the role is also `joining` for a moment during a move.

**Test.** `a_node_that_gets_blocks_but_stays_joining_says_that_it_may_not_lead`.
