# 10201: a node that forwards more than duty leaves sends more than its upload

Status: open

Found by a model comparing [the upload's budget](../one-upload-budget.md) with the contract, which says that all that a node sends fits in its upload.

**Trigger.** The new fragments for spares and `forward-to` are more than duty leaves of the upload.

**How it shows.** Those fragments never wait, and duty does not make room for them. A member with 32 Mbit/s and two such addresses sent 35. On a link that is no faster than `upload`, they can delay its duty.

Wrong guess: that the least shares of repair and transfers do the same. Duty does make room for those, as `each_kind_gets_what_those_above_leave_and_repair_and_transfers_at_least_a_tenth` shows.

**The part that is fixed.** Once duty and new fragments have filled nine tenths of the upload 400 ms ahead, parity is left out for those addresses, and counted as dropped. That about halves them, and their receivers still get every block on a link without loss.

**Why the rest stays.** If the data alone does not fit, it still goes. Spares and `forward-to` may have no repair at all, so leaving data out loses their blocks, where a faster local link would have carried them. An urgent backlog outruns the upload for the same reason.

**Tests.** `forwarding_exceeds_upload.py` passes, and fails with `addresses=5`. `parity_gives_way_only_once_duty_and_forwarding_fill_the_upload`.
