# 3114: `late` comes for a late block whose first sets are trimmed

Status: fixed

Found by a model testing the log.

**How it showed.** A trim fell among the sets of a peer's late block. A subscriber that then started at the oldest got `gap` and `late`, and a fetch found nothing. 6c29d806 does the same.

**Cause.** The fix of [bug 3028](3028-late-for-a-trimmed-block.md) went by the slots that were open where the log begins, and a late block's slot is closed.

**Fix.** If the slot's ending was the subscriber's own, as after such a start, the subscription asks the archive whether the block is still whole.

**What stays.** A subscriber that had the log's own ending gets the `late` with its number ([bug 3601](3601-late-loses-its-number.md)). If it is a whole log behind, its fetch can fail, as after any trim between a `late` and its fetch.

**Tests.** `no_late_follows_the_gap_for_a_trim_that_cut_into_the_late_block`, and `late_for_trimmed_late_block.py`.

**Cost.** On a trimmed log, each such `late` takes a look-up on a thread that may wait for the disk.
