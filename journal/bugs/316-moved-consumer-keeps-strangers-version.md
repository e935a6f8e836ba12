# 316: a moved consumer keeps a stranger's version

Status: fixed

**Found by** a model testing the newest fixes.

**How it showed.** Two logs held a stranger's block and the true one in opposite order. A consumer was told of the stranger's on one, and moved to the other, whose schedule was right. It got no further `late`.

**Cause.** The cursor names a refused version as "the newest" or "an older one", which holds only in one log.

**Fix.** The fix of [234](234-failover-keeps-strangers-block.md) had already made the tester's script pass, since a log is read again if its node's leaders differ. But a node that lacks one leader of a span can't tell, and the fault remained there.
Now, at a change of log, a slot with any refused version counts as having all of them refused.

**What failed.** The first test had both nodes misled, and corrected the second one later. That passes without the fix, because the misled node announces its own order first.

**Test.** `the_true_block_is_the_last_word_on_a_log_that_has_the_versions_in_another_order`, seen to fail with the fix taken out. `moved_consumer_keeps_strangers_version.py` passes on real processes, before and after.

**Cost.** After a change of log, a slot that two keys have signed can be announced once more, with `maybe_had`.
