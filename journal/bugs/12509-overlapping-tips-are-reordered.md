# 12509: overlapping `SetTip` calls are reordered

Status: open

Found by a model that ran the scripts of older bugs on a new build.

**How it shows.** `overlapping_tips_are_reordered.py` makes two calls at once, on two connections. The older tip won 223 times in 1,000 on a busy machine, and never on 0.7.0 or with calls in turn. The node is then a slot behind until the next call.

**Cause.** Since a792159e, one process's connections go to different threads.

**Fixes not taken.** To ignore a lower tip would keep a host from taking a wrong one back. To put one process's connections on one thread again would undo what that commit gained for consumers, and two connections would still have no order. The manual says to let each call return before the next.
