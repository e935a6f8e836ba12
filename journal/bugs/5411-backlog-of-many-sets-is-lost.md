# 5411: a backlog of blocks with many sets is lost

Status: fixed

The fix of [bug 4801](4801-backlog-lost-on-forwarding.md) caused it, and a model that tested the fix of 4813 found it.

**How it showed.** A member with `upload=200Mbit` caught up on 30 blocks of 1,300 2:2 sets, which take 7.6 s of that upload. It sent them at a sixth of that, and the node behind its `forward-to` lacked 23 or 24. Release 0.6.0 lost none.
With 800 32:32 sets in a block, a backlog that had to outrun the window lost 5 of 16 on a link with no limit.

**Cause.** A step was sized in sets, each counted as 64 fragments, and by `upload` even in a hurry. Below about 250 Mbit/s that is one set. A step that was not quite due waited a whole millisecond, so under 900 sets went in a second.

**Fix.** A step has the fragments that the pace in force allows in 5 ms, in whole sets, and the next one waits only until it is due.

**Cost.** The forwarder may read a set that then does not fit, and reads it again in the next step. A backlog comes closer to nine tenths of `upload`, so a link that is slower than it says loses more.

**Not built.** Judging a set's size by the last step would send 16 large sets at once after a tiny block, which a slow link loses. Making up lost time with steps of one set would search the block's index once for each set.

**Tests.** `backlog_of_many_sets.py`, `a_step_has_what_the_pace_in_force_allows_in_a_burst` and `a_step_takes_the_sets_that_fit_in_its_fragments_and_at_least_one`.
