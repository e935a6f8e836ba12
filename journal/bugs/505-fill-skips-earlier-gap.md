# 505: a fill that is switched on after a gap never fills it

Status: fixed

**Found by** a model testing 0.6.0 on real processes.

**How it showed.** A new member's consumer got a `gap`, and then switched the fill on at its cursor. Both peers kept every block, and none had come 25 s later.

**Cause.** A fill wanted only the slots whose endings it had seen itself. A gap from before the log began gets no `late` either.

**Fix.** The node's cursor already lists the slots that ended without a block. A fill that is switched on reads that list, and wants each slot that no fill may have given.
It does the same when it was switched off for a while, and when it is switched on amid a subscription.

| Other option | Why not |
| --- | --- |
| The node names those slots in its first batch | It needs a new field, and does nothing on a node of 0.6.0 |
| A new part at the cursor's end | Each cursor would hold the list twice, and stored cursors lack the part |

**Test.** `a_fill_that_is_switched_on_after_a_gap_fills_it_once` failed without the fix.

**Cost.** The client knows the layout of a cursor's first parts, which stored cursors have frozen anyway. A consumer that got such a block from History by itself, and did not list it in `filled`, now gets it from the fill too.
