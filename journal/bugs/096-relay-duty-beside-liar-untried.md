# 96: some attacks make the relay late

Status: open

It was a known limit of 0.5.0, and a model showed it on real nodes. The search found the attacks.

**Trigger.** A liar sends small sets while a member's upload is nearly full, or one relay is slow.

**How it showed.** Honest fragments are passed on after over 50 ms, and rebuilt parity after up to 1 s.

**Cause, by reading.** The search's attack `2009.2108` asks for more than the link carries. In `5008.5132.5171` the honest slot seems to count as dear for a moment. See [what a member costs](../member-cost.md), which lists the orders of sending that did not help.

**Proposed fix.** None has been worked out beyond those. Nobody has tried another yet.

**Test.** `relay_duty_beside_liar.py`, in testing/known-issues/scripts. CI runs it and expects it to fail. No script shows the slow relay. The search's own tests assert that attack 2009.2108 is late.
