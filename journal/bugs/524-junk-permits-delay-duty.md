# 524: forgeries that look like permits make relay duty late

Status: open

Found by a model that flooded a member of 0.6.0 on one core.

**Trigger.** A flood outruns the CPU, and its forgeries have 64 trailing bytes, as a fragment with a permit has.

**How it showed.** 57 to 68% of the member's duty was over 20 ms late, against 7% under plain forgeries.

**Cause.** Each batch checks a few fragments at once if the node may have to relay them. Any packet with a permit's length qualifies, so forgeries take those checks.

**Proposed fix.** Give that priority only to packets with a member's ticket.

**Test.** None in CI. The flood must be tuned to just outrun one core of the machine.
