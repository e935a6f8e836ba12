# 153: nothing names a spare that its primary can't call back

Status: open

Found by a model testing the fixes of [the rank](../the-rank-of-a-node.md), before any release had them.

**Trigger.** A spare's TCP port is closed, as the manual of 0.5.0 allowed, and its primary is upgraded.

**How it showed.** The spare got blocks by repair only, a median of 540 to 620 ms after the primary, against 0 to 1 ms. The primary's status says nothing, and the spare's at most `closed_firewall`.

**Cause, by reading.** Since the fix of bug 121, a primary feeds a spare only once that has proved its key when called. That is meant, and docs/operating.md now has the upgrade step.

**Proposed fix.** Have `status` name a spare whose call-back fails. Nobody has tried it yet.

**Test.** A script showed it on real processes. It needs a build of 0.5.0, and has not been ported.
