# 9820: a seat that was long empty gives a burst of gaps

Status: fixed

Found by a model that read the code.

**Trigger.** With several seats, one has had no block for a long time. Then a block names a parent in that seat, which the node never gets. A hostile leader can arrange that.

**How it shows.** A minute later, each empty slot of that seat gets a `gap` of its own, all in one tick. That is 1,200 for each minute at 50 ms, and up to about 65,000. Live ranges wait behind them. No answer is wrong.

**Cause.** The missing block's ancestors may be in any of those slots, and a gap can't span the other seats' blocks.

**Fix.** Over 128 such gaps wait in a queue, which gives 128 a millisecond, so the most take half a second. The lowest go first, since a search from the debt stops at slots that have ended. The debt stays until the queue is empty, so a restart finds the rest.

**Not chosen.** The backlog would charge them to the leader of the missing slot, whom a liar can pick. Searching again at each tick would take the search's time each time.

**What stays.** The search itself is one step, of up to 47 ms for 65,000 holes.

**Test.** `the_gaps_of_a_long_empty_seat_come_in_parts_and_a_crash_or_a_block_among_them_loses_none`.
