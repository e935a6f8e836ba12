# 5119: a stay on 6c29d806 during a trial loses the way back

Status: fixed

Found by a model testing [the holding of packets](../holding-packets.md).

**How it shows.** The right RPC is down, and a wrong one's leaders are on trial. 6c29d806 runs on the folder, and then this release again. It took 0 of 10 blocks, which breaks RP5. It takes all once the right RPC is back.

**Cause.** 6c29d806 writes the epoch's file anew, without the displaced leaders, which it does not know.

**Fix.** During a trial, the epoch's file has a copy, such as `5000.rpc.trial`, which older releases leave alone. If the file has lost its words but names the same leaders, the copy gives the words and the displaced leaders.

**Wrong guess.** We thought that two files must be kept in step. They need not be, since the copy counts only after an older release has written the file.

**Cost.** During a trial, each write is made twice. The copy does not count towards the store's 32 MiB. The end of a trial syncs the folder once more. If the older release deletes the epoch, the copy stays.

**Test.** `held_trial.py via=old`, which failed before.

**Since 0.8.** [Trials and held packets are gone](../trusting-the-rpc.md), and this bug's scripts with them. `lull_changes_no_leader.py` and `far_lag_names_missed_slots.py` test what took their place.
