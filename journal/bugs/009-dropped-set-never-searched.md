# 9: a set that was dropped while it held parity is never recovered from all its data

Status: fixed

**Found by** a model testing a lone node's core, in random runs through `replay` and live nodes.

**How it showed.** A set held one parity fragment at a stop, or when memory was short. Later all its data came, and no range followed. The next stop logged `drop` with 5 of 5 held.

**Cause.** To find a shape, the owner needs the set's first parity index, and the sequencer hints at it. It gave no hint if the set's row had a coding, since the owner then seemed to have parity. But the row outlives a drop, and the owner's fragments don't.

**Fix.** The sequencer goes by the owner's latest claim, which shows what it holds now. If the row has the coding, that is the hint. So such a set is now recovered even if its parity indices don't follow on.

**Tests.** `a_set_that_was_dropped_with_parity_is_recovered_from_its_data_alone` failed without the fix. The script `dropped_set_never_searched` passed three times on real processes.

**Cost.** None.
