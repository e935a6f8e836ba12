# 13002: with several seats, regular polls go to one partner only

Status: fixed

Found by a model testing repair. ac700273 has it.

**How it showed.** Three members had eight seats, and no datagram left one leader. Its blocks came up to 7 s late. When it died 2 s after its last block, 32 of 132 blocks reached nobody.

**Cause.** The node polled the partner whose last poll of the whole window was the oldest. With seats, most regular polls are short and did not count, so one partner got them all for up to 8 s.

**Fix.** Partners take turns by their last regular poll, short or whole. The slowest block then took 2 s, and none was lost. It costs no further polls.

**Test.** `partners_take_turns_at_the_short_polls_of_a_chain_with_seats`.
