# 6010: liars make the entries forget slots of a wide window

Status: open

Found by a model that read the code for the mistake of bug 6302.

**How it shows.** With `window-behind = 1000` and a third of the leaders lying, a client of entries missed 2 of 48 honest blocks that came 940 slots late. Windows of 150 and 600 slots, the widest default, lost none.

**Cause.** The entries' follower forgets its older half at 4,096 entries, and each conflict is one.

**Why it is open.** No fix was built. It could forget only below the window until it nears 32,768 entries, but that memory must first be added to the node's plan.

**Test.** `entries_skip_block_in_window.py`.
