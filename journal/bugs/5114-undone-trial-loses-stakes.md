# 5114: an undone trial loses the epoch's stakes

Status: fixed

Found by a model testing the fixes of bugs 4122 and 4125, which bred it.

**How it showed.** Both RPCs gave 10 staked keys. After a trial was undone, and while the first RPC stayed down, the node knew only the 5 that lead a slot.

**Cause.** The displaced leaders were stored and brought back from memory, which has no stakes. Each leader's count of slots stood in.

**Fix.** Whenever leaders are stored with counts for stakes, in force or displaced, they get the stakes that the epoch's file has with the same leaders. If that can't be read, the counts stay until an RPC gives better.

**Cost.** Up to two more reads of that file for such a write.

**Test.** `held_trial.py judge=stakes`, which failed before.

**Since 0.8.** [Trials and held packets are gone](../trusting-the-rpc.md). `held_trial.py` still runs, and so does `lull_changes_no_leader.py`.
