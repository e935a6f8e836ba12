# 6010: liars make the entries forget slots of a wide window

Status: fixed

Found by a model that read the code for the mistake of bug 6302.

**How it shows.** With `window-behind = 1000` and a third of the leaders lying, a client of entries missed 2 of 48 honest blocks that came 940 slots late. Windows of 150 and 600 slots, the widest default, lost none.

**Cause.** The entries' follower forgets its older half at 4,096 entries, and each conflict is one.

**Fix.** It forgets only slots below the window, until it has 28,672 entries. It also waits until the window has passed the first call's start, or it would give blocks from before that call.

**Cost.** `entries-listen` takes 94 MiB of `memory-limit`, up from 76.

**What remains.** At 28,672 entries it still forgets its older half, since its memory must be bounded. That takes about seven times the window that showed this bug.

**Test.** `entries_skip_block_in_window.py`.
