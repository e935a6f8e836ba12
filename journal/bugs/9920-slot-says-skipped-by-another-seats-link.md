# 9920: `keelway slot` calls a missed block skipped by another seat's link

Status: fixed

Found by a model testing several proposers. No release had it.

**Cause.** It took the link of the next logged block, in any seat.

**Fix.** It takes the next link of the slot's own seat. A bare data folder may not know the seats, so a link with a logged block beside it shows nothing. With one seat, that also stops a fork's link from counting.

**Test.** `another_seats_link_does_not_make_a_slot_skipped`.
