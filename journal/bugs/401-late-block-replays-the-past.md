# 401: one late block makes a live consumer that fills get the whole past since that block

Status: fixed

**Found by** a model testing the fix of [305](305-live-consumer-gets-no-late.md).

**How it showed.** A consumer started with `--live --fill`. The node then logged a `late` for a slot 1,500 below that start, and the consumer got 1,497 blocks from before its start (E6).

**Cause.** Any `gap` moved the consumer's start down to its first slot. So the gap that announces the late block had to name every slot up to the old start, and the fill filled it.

**Fix.** That gap names only the late block's slot. A gap for slots that had ended before the consumer began, and that are below its start, leaves the start where it is.

Each such gap splits the cursor's list of unnamed slots, which drops its lowest run when it is full. That would hide the later blocks of a long outage.
So past 32 runs the gap also takes the slots just above that lacked a block at the start.

**Tests.** The four tests of 305 demanded the wide gap, and now demand the exact narrow ones, with the same `late` events.
`many_late_blocks_from_before_a_live_start_all_come_and_no_gap_names_an_older_block` is new. On real processes, `live_fill_replays_the_past.py` and `live_gets_no_late.py`.

**Cost.** If more than 32 runs lacked a block at the start, the cursor has joined some. After 32 separate late blocks, a gap can then name slots between those runs, and a fill gives their blocks.
