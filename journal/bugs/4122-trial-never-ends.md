# 4122: a trial never ends unless the better RPC sends its leaders again

Status: open

Found by a model testing [the rule for RPCs that disagree](../who-may-replace-leaders.md).

**How it showed.** `trial_never_ends.py`. The first RPC gave the right leaders, and then refused only `getLeaderSchedule`. A wholly wrong second one was tried in a lull before the epoch's first block. The node took none of 175 blocks in 70 s, which breaks RP5.

**Cause.** A trial overwrites the only copy of the best leaders. A word is just their digest.

**Fixed in part.** The node keeps the displaced leaders in memory. If their RPC fails the call for them, they stand in for its reply. It costs one epoch's leaders in memory, about 2 MB.

**What is left.** A restart during a trial loses that copy. The epoch's file would have to hold both sets of leaders, which we have not tried.

**Tests.** The script, which failed before. With `restart=1` it is expected to fail.

**After an upgrade** it takes no restart, since the leaders of an older file are not kept for the way back. `trial_never_ends_after_upgrade.py` shows that.
