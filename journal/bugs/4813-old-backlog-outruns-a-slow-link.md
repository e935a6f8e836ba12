# 4813: an old backlog outruns a slow link

Status: open

The fix of [bug 4811](4811-paced-backlog-leaves-window.md) brought this part of bug 4801 back, and a model that tested that fix found it.

**How it shows.** A member on 20 Mbit/s missed four large blocks and then 80 tiny ones. The node behind its `forward-to` got none of the four, as before 4801's fix.

**Cause.** From the window's midpoint on, `outrun_window` sends 1.25 blocks a slot, however much time is left.

**Why the fix stays.** Without it, a receiver on a fast link loses blocks that it had got before either fix.

**A fix to try.** Exceed `upload` only as far as each block's deadline needs.

**Test.** `short_old_backlog.py`.
