# 13101: with many seats, entries never pass a lost set of a slot that is a little late

Status: fixed

Found by a model testing 32 seats.

**Cause.** The stream looked for holes within 256 slots of the tip, which is 0.4 s there.

**Fix.** It looks at every open slot of the log.

**Cost.** While a client of entries is connected, the archive's unclosed slots are visited 40 times a second.

**Test.** `a_lost_set_is_passed_hundreds_of_slots_from_the_tip` in `keelway-api`.
