# 205: stepping over damage skips a block that the consumer lacks
Status: fixed

**Found by** a model testing the fix of [bug 129](129-old-damage-hangs-failover.md), which caused it.

**How it showed.** A consumer had a `gap` for a slot, and moved to a node that had the block in a segment that was cut short. It got neither `late` nor an error.

**Cause.** The rule for a trim asks only whether the consumer lacks an ending. A slot that ended in a `gap` has one.

**Fix.** Damage is not stepped over if the log decided such a slot within it. The consumer gets `damaged_log`.

**Test.** `damage_that_hides_the_block_of_a_consumers_gap_is_not_stepped_over`, which I saw fail without the fix.

**Script.** `damage_failover.py` passes.

**Cost.** That consumer gets no new block from this node until the segment is trimmed, as before the fix of bug 129.
