# 9925: a cursor forgets most of one seat's outage

Status: fixed

Found by a model testing several proposers. No release had it.

**How it showed.** One seat was empty, a node missed 20 blocks of another, and 18 s later it was wiped. Its subscriber got a `gap` only for the newest of the 20.

**Cause.** A cursor never fills the hole that has an owed slot. With one seat that is the whole outage. With several, each missed block is a hole of its own, and the empty seat's holes pushed those out.

**Fix.** While a seat is owed a block, the cursor keeps the holes from its outage on, up to twice its usual number. If the outage may go on among forgotten slots, those are named in a `gap` with `maybe_had`.

**Tests.** `a_seats_outage_is_named_whole_though_an_empty_seat_has_filled_the_cursor_since` and `an_outage_that_is_longer_than_the_cursor_remembers_is_named_in_doubt`.
