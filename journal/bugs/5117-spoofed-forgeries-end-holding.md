# 5117: spoofed forgeries end the holding of packets without a ticket

Status: fixed

It is what is left of [bug 5115](5115-forgeries-end-holding.md). A model that fixed that bug showed it.

**How it shows.** A node starts on RPCs that lag far, and 8,000 forgeries a second come from the leaders' address. It refused 9 of 12 blocks as `too_new`, with no `overload`. That breaks RP5. By the code, forgeries from 256 addresses do the same, also during a trial of leaders.

**Cause.** Failed checks get a quarter of a worker's time, and only a check tells these packets apart.

**Fix of the silence.** A far packet that goes unchecked now counts as `turned_away`, so consumers get `overload`. They get it even if all of those were forged, since the node can't tell. During a trial, such a packet still goes on to the tried leader's check, and no `overload` comes.

**Fix.** The node [holds no packets](../trusting-the-rpc.md) any more. It is unready for those 6.4 s, says `overload`, names the slots that it missed, and repairs them from peers. The contract now states that limit.

**Test.** `far_lag_names_missed_slots.py forged=8000`, and `a_start_on_an_rpc_that_lags_far_is_unready_and_names_the_slots_that_it_misses`.
