# 9927: a pause makes whole blocks expire

Status: fixed

Found by a model testing several proposers. No release had it.

**How it showed.** With 16 seats at 50 ms and tiny blocks, a pause of 4 s gave 218 to 693 slots `abandoned` as `expired`, and then `late`. No packet was lost.

**Cause.** After the pause, over a thousand whole slots waited in the backlog, and counted against the limit of 588 open slots.

**Fix.** That limit bounds the cursors. A slot that waits in the backlog and has given no range is in no cursor, so it no longer counts.

**Test.** `whole_blocks_that_wait_for_their_turn_after_a_pause_do_not_expire`.
