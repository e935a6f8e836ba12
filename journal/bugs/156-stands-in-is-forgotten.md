# 156: the warning `stands_in` ends at a restart

Status: open

Found by a model testing the fixes of [the rank](../the-rank-of-a-node.md), before any release had them.

**Trigger.** An old primary stands in for a later takeover that is down, and is restarted.

**How it showed.** `status` no longer warns, though the other node still wins if it runs again.

**Cause, by reading.** The node has the reported takeover only in memory, and peers forget it once they follow the stand-in.

**Proposed fix.** Store the reported takeover in the data folder. Nobody has tried it yet.

**Test.** `stand_in_after_takeover.py how=restart`, in testing/known-issues/scripts. CI runs it and expects it to fail.
