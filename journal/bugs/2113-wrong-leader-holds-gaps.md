# 2113: a member with one wrong leader ends no owed slots, and blames honest peers

Status: fixed

Found by a model testing the journal's leads, at 6c29d806.

**Trigger.** One member's schedule names a wrong key for one of four leaders.

**How it showed.** Owed slots had no ending long after the window. `status` said cut off, and that each peer had "withheld what it offered".

**Cause.** Each peer's sets failed the check, so the node benched them all, for up to 16 s at a time. With nobody to poll it counted as cut off, which stops the slots' timers.

**Fix.** A node that has no partner polls one of those that it benched for giving nothing, and asks it for no sets until its time is up. Sets that fail the check are reported as such, with a hint to check the schedule.

**What stays.** The node can't tell a wrong schedule from forgeries. So it still suspends those peers' tickets, and a start waits its 30 s for them.

**Tests.** `a_node_that_drops_each_partner_as_fruitless_is_not_cut_off` fails without the fix. The script is `wrong_leader_holds_gaps.py`.
