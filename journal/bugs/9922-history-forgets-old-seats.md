# 9922: History passes over missed blocks once their seats are forgotten

Status: fixed

Found by a model testing several proposers. No release had it.

**How it showed.** After four further changes of `proposers`, History neither gave nor named 7 of 10 missed blocks of one seat.

**Cause.** `Seats` kept four changes, and an older slot counted as having one seat. Other seats' links then showed it to be skipped.

**Fix.** `Seats` keeps 16 changes. If a range begins before those, History names every empty slot of it in a gap.

**Test.** `lost_blocks_are_gaps_however_often_the_seats_have_changed_since`.
