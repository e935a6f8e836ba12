# 117: a 16,385th set hides all later conflicts of a delivered block

Status: fixed

**Found by** reading, and then shown on a real node by a model that tried the suspected bugs.

**How it showed.** After a block of 16,384 sets, neither a set past its end nor a second version of its first set gave any event.

**Cause.** The set past the limit closed the slot before any rule was checked. For an open slot that gives `abandoned`, but a complete one has had its ending.

**Fix.** A complete slot takes one set more, which can only be a conflict and is reported as one. The slot stays tracked, so rivals of its sets are reported too. The owner opens no further set of it, as before.

**Tests.** `a_set_past_the_end_of_the_largest_block_is_a_conflict_and_hides_no_other` failed without the fix. The script `extra_set_hides_conflict` passes on real processes.

**Cost.** One row.
