# 902: a whole fragment that ends like a ticket is dropped

Status: fixed

Found by the [review of keys](../review-of-keys.md), and shown on running nodes. No release had it.

**Trigger.** A member writes its ticket for a victim over the end of a retransmitter's signature, which nobody checks. A feed or a member of 0.6.0 then brings the fragment, and adds no ticket.

**How it showed.** The victim did not accept an authentic fragment. So a ticket had entered a verdict.

**Cause.** The port cut off any known ticket, even if that left less than a fragment.

**Fix.** It never cuts a datagram to below the length of a fragment.

**Test.** `tickets_misread.py by=tail`.
