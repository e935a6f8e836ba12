# 114: past 4,096 runs of slots, a far parent gets no event

Status: fixed

**Found by** reading, and then shown on a real node by a model that tried the suspected bugs.

**How it showed.** After 5,000 skipped slots on a log that trims, a block named an early slot that the node never had. No event ever named that slot.

**Cause.** To keep checkpoints small, the sequencer fills the holes between closed slots from before the log begins. A filled hole counts as ended, so a block that named it owed nothing.

**Fix.** A parent is at most 65,535 slots before its child. Holes are now filled only further than that before the log's beginning. Treating filled holes as doubted was the other option, but the log would then name delivered slots in gaps.

**Tests.** `a_far_parent_among_thousands_of_trimmed_holes_is_a_gap` failed without the fix. The script `far_parent_in_filled_hole` passes on real processes.

**Cost.** By calculation, a chain that skips one leader's turn in twenty has about 800 holes in that span, so nothing changes for it. One that skips every second slot adds up to 0.5 MB to each checkpoint, which is a lot for a log of a few MiB.
