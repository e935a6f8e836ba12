# 10301: a seat that finishes no block keeps every partner polled

Status: fixed

Found by a model running [102 machines](../a-machine-for-each-member.md). No release had it.

**How it showed.** A member made 50 to 100 polls a second, each of up to thousands of slots, and its thread for peers took over half a core.

**Cause.** Each unfinished slot has a budget of its own for polls, and such a seat makes twenty a second.

**Fix.** A leader with four slots that have been stuck for 500 ms gets no polls ahead of time. With six members on one machine, catching up went from 8.5 to 4.6 s, and a member from 1.4 to between 0.8 and 1.2 cores, in one run each.

That rule caused [bug 13003](13003-unfinished-slots-mute-an-honest-leader.md), so such polls are now only spaced out.

**Test.** `a_seat_that_never_finishes_its_blocks_causes_few_polls_and_delays_no_other_seat`.
