# 305: a live consumer gets no `late` for a slot that ended before it began

Status: fixed

**Found by** a model checking a record of clients' requests.

**How it showed.** The node logged a `gap` for a slot whose only holder was down. A consumer started `live`, the holder came back, and the node logged `late`. The consumer got no event for a block that all of its own descend from.
`oldest` did the same if the `gap` had been trimmed.

**Cause.** The cursor wanted nothing of any slot that had ended before its start, however it had ended.

**Fix.** Such a block now comes as `late`, after a `gap` of the consumer's own from that slot up to its start. On the first log, each `late` after the start counts. For other logs the cursor lists the slots that lacked a block at the start,
and those of an older log that it passes in silence. Their blocks count whether that log gets them as ranges or as `late`.

A second fault was behind the first. After a change of log, a gap over slots from before the start counted as a doubt, so a second old block in it gave no `late`. No event has named those slots, so nothing is in doubt.

| Option | Why not |
| --- | --- |
| Give every `late` that is logged after the start | A node that fills an old outage would give blocks that the first log had before the start. One that gets the block as ranges would give nothing. |
| Give every block that is logged after the start | At each failover, the block just before the start can be a millisecond later there. |

**Tests.** `a_block_that_the_first_log_lacked_at_a_live_start_comes_from_any_log_that_gets_it_later`, `a_block_that_an_older_log_lacked_at_a_live_start_comes_when_that_log_gets_it` and
`a_start_at_the_oldest_gets_a_late_block_whose_gap_was_trimmed`, each seen to fail before the fix. `a_logged_late_follows_each_consumers_own_ending_once` demanded the bug, and now demands the exact `gap` and both `late` events.
`live_gets_no_late.py` passes on real processes.

**Cost.** Up to 32 runs of slots in the cursor, in a new last part that older nodes read past. A fill asked History for the whole gap, which [401](401-late-block-replays-the-past.md) narrowed to the one slot.
