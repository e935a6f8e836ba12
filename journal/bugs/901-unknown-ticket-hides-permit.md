# 901: a ticket that a relay does not know hides the permit before it

Status: fixed

Found by the [review of keys](../review-of-keys.md), and shown on running nodes. No release had it.

**Trigger.** The leader's clock and a relay's differ by over 150 s, or the relay lacks the leader's record.

**How it showed.** The relay passed on only its duty in the common tree, about half of the fragments that it was named for.

**Cause.** A permit is known by its length, and the port cuts off only the tickets that it knows.

**Fix.** A permit may be followed by 12 bytes.

**Test.** `tickets_misread.py by=clock`.
