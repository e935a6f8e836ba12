# 5117: spoofed forgeries end the holding of packets without a ticket

Status: open

It is what is left of [bug 5115](5115-forgeries-end-holding.md). A model that fixed that bug showed it.

**How it shows.** A node starts on RPCs that lag far, and 8,000 forgeries a second come from the leaders' address. It refused 9 of 12 blocks as `too_new`, with no `overload`. That breaks RP5. By the code, forgeries from 256 addresses do the same, also during a trial of leaders.

**Cause.** Failed checks get a quarter of a worker's time, and only a check tells these packets apart.

**Fix of the silence.** A far packet that goes unchecked now counts as `turned_away`, so consumers get `overload`. They get it even if all of those were forged, since the node can't tell. During a trial, such a packet still goes on to the tried leader's check, and no `overload` comes.

**Why it is open.** No fix of the loss was built. More time for checks would be taken from the slots in the window, and unchecked packets would fill the memory.

**Test.** `held_far.py forged=8000 spoofed=1`. With `judge=word` it tests only for the `overload`, and failed before.
