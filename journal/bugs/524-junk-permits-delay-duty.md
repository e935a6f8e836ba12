# 524: forgeries that look like permits make relay duty late

Status: fixed

Found by a model that flooded a member of 0.6.0 on one core.

**Trigger.** A flood outruns the CPU, and its forgeries have 64 trailing bytes, as a fragment with a permit has.

**How it showed.** 57 to 68% of the member's duty was over 20 ms late, against 7% under plain forgeries.

**Cause.** Each batch checks a few fragments at once if the node may have to relay them. Any packet with a permit's length qualifies, so forgeries take those checks.

**Fix.** A packet with a [ticket](../tickets.md) is always checked at once. Among the others, those with a permit's length have a few checks of their own, so they take none from the tree's duty.
They were not left without any, since a leader on 0.6.0 has no ticket for its permits.

**Test.** `duty_and_ticketed_packets_are_checked_at_once_among_forged_permits`.
