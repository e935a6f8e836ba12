# 13104: after a prompt failover, `MayLead` offers an old parent

Status: fixed

A model testing failovers found it.

**How it showed.** A spare took over 1.8 to 3 s after its primary died, in one of the key's slots. It said yes at once, and passed over five blocks that all other members held.

**Cause.** The spare kept the readiness that it had from its primary.

**Fix.** Lists belong to the key under which they were asked for, so a change of key voids them as a start does. It costs a round trip, or 1 s if a partner is dead. See [the rule and its cost](../evidence.md).

**Test.** `old_parent_after_outage.py how=failover`.
