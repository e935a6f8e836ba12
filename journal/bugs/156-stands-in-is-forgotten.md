# 156: the warning `stands_in` ends at a restart

Status: fixed

Found by a model testing the fixes of [the rank](../the-rank-of-a-node.md), before any release had them.

**Trigger.** An old primary stands in for a later takeover that is down, and is restarted.

**How it showed.** `status` no longer warns, though the other node still wins if it runs again.

**Cause.** The node has the reported takeover only in memory, and peers forget it once they follow the stand-in.

**Fix.** The file `addresses` holds the reported takeover, until the node takes over or gives way.

**Test.** `a_node_says_that_it_only_stands_in_until_it_takes_over` and `an_old_primary_only_stands_in_while_a_later_takeover_is_down` now restart the node.

**Cost.** A warning that a lying peer caused also lasts until `set-identity`. It gives the liar no hold on the role. The file is written 0.2 s after the report, so a crash in that time loses it.
