# 5601: a follower gets an owed ancestor that is not durable

Status: fixed

Found by a model testing the clients.

**How it showed.** An observer's upstream came back on a new disk after over a window. A local follower got `block` for 19 slots, and the log had none of them, though it had room. The same happened when the chain built on the blocks of a member that had long been cut off.

**Cause.** The log took a whole block in the window, and once its slot had ended, but not in between. The follower took that for a block that the log can't take.

**Fix.** A slot that the log accounts for takes a whole block as ranges until it ends, wherever the window is. Its packets are still refused.

**What failed.** The first try ended the slot when its block came, and logged the block as `late`: see the commit "Try ending a slot early when its whole block comes behind the window". It passed the scripts, but G6 promises that no owed slot ends before a window has passed. We did not build a third way, in which the follower waits for the `gap`, since that would stop a validator for a minute.

**Cost.** Such a slot stays in memory until its timer runs out, under the same bounds as one that repair has held the window back for. It is the ledger's code, but no packet comes that way.

**Tests.** `a_whole_block_of_an_owed_slot_behind_the_window_comes_as_ranges`, and `owed_ancestor_not_durable.py`, also with `how=fork`.
