# 200: an unreadable oldest checkpoint gives a false `too_old`
Status: fixed

**Found by** a model reading the fix of [bug 14](014-damaged-checkpoint-refuses-all.md). It was shown on a simulated disk, and not on a real node.

**How it showed.** While reads of the oldest checkpoint failed with `EIO`, a cursor in that segment got `too_old`. Once the reads worked again, the same cursor gave every event. A consumer that believed the refusal would have given those events up.

**Cause.** A segment whose checkpoint can't be read or made again counted as trimmed.

**Fix.** Such a consumer now gets `damaged_log`, which names the file. One that asked for a `gap` in place of `too_old` still gets that.

**Test.** `a_cursor_behind_an_unreadable_oldest_checkpoint_is_not_called_too_old`, which I saw fail without the fix.

**Cost.** While that checkpoint is unreadable, a cursor that really is too old gets `damaged_log` too.
