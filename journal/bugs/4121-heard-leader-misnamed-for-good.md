# 4121: a first RPC that misnames the only leader heard keeps every block out

Status: fixed

Found by a model testing [the rule for RPCs that disagree](../who-may-replace-leaders.md).

**How it showed.** `heard_leader_misnamed_for_good.py`. The node heard one leader of four. The first RPC misnamed it, and the second was right. The node took none of 84 blocks in 135 s, which breaks RP8.

**Cause.** The fix of bug 3310 tried a lesser word only if it changed most of the empty slots. We had assumed that a smaller difference can't explain a lull. But the slots of leaders that the node never hears are empty too.

**Fix.** After 30 s without blocks under the same leaders, one changed slot that passed empty is enough. The trial begins once the next changed slot is within 70 s, and lasts until that slot has passed. Any other block still ends it.

**Not taken.** A trial that waits for a changed slot however far it is would keep a third RPC's word out for that long.

**Cost.** In such a lull, a wrong lesser RPC's leaders can be in force for up to 92 s at a time. The wrong key's blocks are then taken, and until bug 4125 was fixed the misnamed leader's were refused. If a reply also changes leaders that are not heard, a trial may end before the heard one's turn, and the cure takes more than one.

**Tests.** The script, also with `late=1`. Both failed before.

**Since 0.8.** [Trials and held packets are gone](../trusting-the-rpc.md), and this bug's scripts with them. `lull_changes_no_leader.py` and `far_lag_names_missed_slots.py` test what took their place.
