# 11058: a seat that begins after another has a parent that stays missing

Status: fixed

Found by a model reading the code, and shown by two testing seats and starts.

**Trigger.** On a new chain, a seat makes its first block a round after another seat, whose block it has not got yet.

**How it showed.** Followers got a `missing` for a slot that never had a block, and `history --chain` ended in a gap.

**Cause.** A parent of zeros counted as missing if any seat had a block below it.

**Fix.** `Follow` and History judge it by its own seat's blocks, as `status` did already.

**Tests.** `a_seat_that_begins_after_another_lacks_no_parent` and `a_seat_may_begin_rounds_after_another`.

**Cost.** While such a block is in a follower's list, each search for overdue parents walks the list's older blocks.
