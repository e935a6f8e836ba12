# 4504: an observer may not store that a delegate was replaced

Status: fixed

Found by a model reading the code, after the test of [bug 4501](4501-own-key-does-not-end-a-thief.md) had missed the replacement in `upstream-notes` in 3 of 36 runs.

**How it would show.** After a restart, an observer that reaches no witness trusts the thief again. Its other upstreams also correct the thief's leaders up to a minute late.

**Cause.** The periodic inquiry ran within the connection's own future. A replacement cuts that connection first, which dropped the inquiry while its write was queued, and the pool skips a job that nobody waits for.

**Fix.** That inquiry is a task of its own. It costs nothing that can be measured.

**Tests.** That test now waits for the stored word, and passed 72 of 72 runs. `own_key_does_not_end_thief.py restart=1` restarts the observer beside the thief alone.

**What is not shown.** The script also passed 20 of 20 runs without the fix, since the write is skipped only if no thread takes it up at once. The three failures may have been only the test reading too early.
