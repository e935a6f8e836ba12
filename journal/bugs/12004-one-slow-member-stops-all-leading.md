# 12004: one slow member makes `MayLead` refuse all the others

Status: fixed

A model testing leaders under faults found it.

**How it showed.** One of seven members had too slow a link for its blocks. The six others were refused 24 to 33 of 69 slots.

**Cause.** `MayLead` took any `slots_to_fill` for an outage, and that counts each past slot that one partner is delivering.

**Fix.** Only a block that would be a better parent delays a yes, and for at most 2 s after a start or a silence unless most partners name it. See [the rule and its cost](../evidence.md).

**Test.** `slow_member_stops_leading.py`.
