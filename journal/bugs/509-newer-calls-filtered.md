# 509: the start fails where a filter refuses `faccessat2`
Status: fixed

**Found by** a model testing 0.6.0.

**How it showed.** With `api-socket` set, the start exited with code 2 under a filter that answers unknown system calls with `EPERM`, as older container managers do.

**Cause.** The check of the socket's folder asked by the effective user, which takes `faccessat2` of Linux 5.8. The library falls back to the old call only on `ENOSYS`.

**Fix.** The check uses the old call. That leaves out capabilities, so a refusal is confirmed by making a file without a name.
Commits had the same mistake with `pwritev2`, and now fall back to a write and a sync on `EPERM` too.

**Test.** `a_node_runs_where_newer_system_calls_are_refused` refuses every call from `pwritev2` on, but for `clone3`, which the C library makes. It failed without the fix.

**Script.** `newer_calls_filtered.py` passes.
