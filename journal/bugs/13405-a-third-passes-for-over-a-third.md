# 13405: one of three members with a fast clock makes the other two unready

Status: fixed

Found by a model testing the fix of bug 10460, which caused it.

**How it showed.** Three members took turns of four slots. One, of an earlier release, led with a clock that was 60 s ahead. Both others said that leaders sign ever newer slots outside their windows, and could not lead.

**Cause.** Shares were counted over 129 slots, which is no whole number of cycles. So a leader of a third had up to 44 of them.

**Fix.** Shares are counted over 513 rounds, and must exceed a third by a longest turn of eight rounds.

**Test.** `a_leader_of_just_a_third_shows_nothing_however_long_its_turns_are`.

**Cost.** Leaders of up to 35% of the slots, or 37% with 32 seats, no longer show a wrong clock by themselves. A leader of over a third with a wrong clock does make the others unready, as the contract has it.
