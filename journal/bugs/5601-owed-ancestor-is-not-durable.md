# 5601: a follower gets an owed ancestor that is not durable

Status: fixed

Found by a model testing the clients.

**How it showed.** An observer's upstream came back on a new disk after over a window. A local follower got `block` for 19 slots, and the log had none of them, though it had room. The same happened when the chain built on the blocks of a member that had long been cut off.

**Cause.** The log took a whole block in the window, and once its slot had ended, but not in between. The follower took that for a block that the log can't take.

**Fix.** That of bug 4202, which has the same cause: the window admits such a slot while its block is being logged, so the block comes as ranges.

**What failed.** We first took this for another bug than 4202, since the log was nearly empty, and built two fixes. Both passed the scripts.

- "Try ending a slot early when its whole block comes behind the window" logged the block as `late`. But G6 promises that no owed slot ends before a window has passed.
- "Log an ancestor that has left the window and has not ended" had the sequencer take the block as ranges, wherever the window was. It did not tell these ancestors from others, so it would have bypassed the rule of 4202 on what they may trim.

We did not build a third, in which the follower waits for the `gap`, since that would stop a validator for a minute.

**Cost.** None beyond that of 4202.

**Tests.** `owed_ancestor_not_durable.py`, also with `how=fork`.
