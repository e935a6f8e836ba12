# 153: nothing names a spare that its primary can't call back

Status: fixed

Found by a model testing the fixes of [the rank](../the-rank-of-a-node.md), before any release had them.

**Trigger.** A spare's TCP port is closed, as the manual of 0.5.0 allowed, and its primary is upgraded.

**How it showed.** The spare got blocks by repair only, a median of 540 to 620 ms after the primary, against 0 to 1 ms. The primary's status says nothing, and the spare's at most `closed_firewall`.

**Cause.** Since the fix of bug 121, a primary feeds a spare only once that has proved its key when called. That is meant, and docs/operating.md now has the upgrade step.

**Fix.** The primary notes each call-back that fails, and `status` warns `spare_unreached` with the address. The spare is still not fed, since that would bring bug 121 back.

**Test.** `a_spare_can_not_aim_its_primarys_stream_at_a_third_party` and `a_spare_that_can_not_be_called_back_is_named`.

**Cost.** One more field in `MemberStatus`.
