# 190: the first 2 s of a cut count against a slot's timer

Status: fixed

Found by the test `a_node_that_reaches_no_peer_gives_up_on_nothing_and_is_not_ready_but_serves`, which failed once in a full run of the checks with "slot 941 is wrong".

A node that came back from a cut gave a `gap` for 59 blocks that its peer held, within milliseconds of the peer's first answer. It takes a slot with under 2 s left on its timer when the cut begins,
which is every slot at the test's `window-behind = 5`. docs/outages.md promises that the timers stop while no peer is reached.

**Cause.** A node can't know at once that it is cut off, so its timers run on for 2 s after the last answer. That time was never given back. The test passed only if the peer delivered in the few tens of milliseconds that were left.

**Wrong guess.** We blamed the new rule for which slots a partner holds open, since it had just changed. That rule needs a first delivery, and the gap came before any.

**Fix.** When a silence of over 4 s ends, the timers wait 2 s before they run again. Shorter silences give nothing back, or a peer that answers every 3 s would stop the timers for good.
Counting time only between two answers would be exact, but a timer could then start at a reading that is 2 s old.

**Test.** `timers::the_first_seconds_of_a_cut_are_given_back_when_it_ends` fails without the fix. The test that showed it passed 193 of 193 runs with 24 at once on four cores, so it took 30 at once on one core to see it:
44 of 180 failed before the fix, and 1 of 180 after. There, 2 s can pass before a starved peer delivers.

**Cost.** After a cut, a slot that nobody holds ends 2 s later. `the_timers_of_a_member_stop_while_it_is_cut_off_or_paused` now expects that, to the slot.
