# 308: fill stuck on old damage

Status: fixed

**Found by** a model testing the newest fixes, on real processes of 38d7eb0.

**Trigger.** A fill that got blocks from History moves to a node whose old segment of those slots is damaged.

**How it showed.** `damaged_log`, though it lacks nothing.

**Cause.** The fix of [bug 205](205-damage-hides-a-late-block.md) refuses a consumer if the damage may hide the block of one of its gaps. A fill reports only the first block of each chain, so the node's cursor still has the other filled slots as gaps.

**Fix.** A subscriber with `gap_if_too_old`, which every fill is, steps over such damage as it does over a trim. It has had the `gap`, and a fill goes on asking History for what it lacks. The slots stay in the cursor, so another log still gives `late` for them. Other consumers get `damaged_log`, as before.

| Other option | Why not |
| --- | --- |
| The fill reports each block | A subscription for each 64 blocks, and the cursor's runs would split. |
| The request lists all that the fill gave | A fill that lacks one block would still stop for good, though a peer has that block. |

**Test.** `damage_that_hides_the_block_of_a_consumers_gap_is_not_stepped_over` now has a fill too, and failed without the fix. The finder's script passes on real processes.

**Cost.** This brought bug 205 back for a consumer that sets `gap_if_too_old` and does not fill: [bug 412](412-gap-flag-hides-a-late-block.md). Since its fix, only a subscriber that also sets `fills_gaps` steps over. A fill gets no error for a block that only the damaged segment has, and goes on asking for it.
