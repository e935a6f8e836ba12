# 5117: spoofed forgeries end the holding of packets without a ticket

Status: open

It is what is left of [bug 5115](5115-forgeries-end-holding.md). A model that fixed that bug showed it.

**How it shows.** A node starts on RPCs that lag far, and 8,000 forgeries a second come from the leaders' address. It refused 9 of 12 blocks as `too_new`, with no `overload`. That breaks RP5. By the code, forgeries from 256 addresses do the same, also during a trial of leaders.

**Cause.** Failed checks get a quarter of a worker's time, and only a check tells these packets apart.

**Why it is open.** No fix was built. More time for checks would be taken from the slots in the window, and unchecked packets would fill the memory.

**Test.** `held_far.py forged=8000 spoofed=1`.
