# 10201: a node that forwards more than duty leaves sends more than its upload

Status: open

Found by a model comparing [the upload's budget](../one-upload-budget.md) with the contract, which says that all that a node sends fits in its upload.

**Trigger.** The new fragments for spares and `forward-to` are more than duty leaves of the upload.

**How it shows.** Those fragments never wait, and duty does not make room for them. A member with 32 Mbit/s and two such addresses sent 35. On a link that is no faster than `upload`, they can delay its duty.

Wrong guess: that the least shares of repair and transfers do the same. Duty does make room for those, as `each_kind_gets_what_those_above_leave_and_repair_and_transfers_at_least_a_tenth` shows.

**Why it stays.** Spares and `forward-to` may have no repair at all, so their fragments can't be dropped. Counting them against duty would stop the duty of a member whose spare is on a faster, local link.

**Test.** `forwarding_exceeds_upload.py`.
