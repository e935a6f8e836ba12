# 9924: `status` always warns of the schedule of a new chain with many seats

Status: fixed

Found by a model testing several proposers. No release had it.

**Cause.** A rotation was worked out two epochs ahead. With 16 seats at 50 ms that is about an hour, and `status` warns under two.

**Fix.** It is worked out at least two hours ahead. It still reaches three epochs back, so at that pace History can check peers' blocks for 67 minutes or more.

**Test.** `the_leaders_of_many_seats_are_known_two_hours_ahead`.
