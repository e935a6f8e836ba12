# 4122: a trial never ends unless the better RPC sends its leaders again

Status: fixed

Found by a model testing [the rule for RPCs that disagree](../who-may-replace-leaders.md).

**How it showed.** `trial_never_ends.py`. The first RPC gave the right leaders, and then refused only `getLeaderSchedule`. A wholly wrong second one was tried in a lull before the epoch's first block. The node took none of 175 blocks in 70 s, which breaks RP5.

**Cause.** A trial overwrites the only copy of the best leaders. A word is just their digest.

**A first try** kept the displaced leaders in memory. A restart during a trial lost that copy, and after an upgrade it never stood in, since no RPC had named those leaders itself.

**Fix.** The epoch's file holds the displaced leaders too, in the write that begins the trial. They come back if their RPC answers polls but fails the call for them, or [once one of them signs](../holding-packets.md), which takes no RPC at all.

**Cost.** During a trial, the epoch takes twice the memory and disk. Earlier releases skip the new field.

**Tests.** The script, also with `restart=1`, and `trial_never_ends_after_upgrade.py`. Each failed before.

**Since 0.8.** [Trials and held packets are gone](../trusting-the-rpc.md). `trial_never_ends.py` still runs, and so does `lull_changes_no_leader.py`.
