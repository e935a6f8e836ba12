# 136: `status` says "safe to restart" while it knows that a restart would fail

Status: fixed

**Found by** a model testing the operator's tools.

**How it showed.** After a refused reload, one `status` said both "safe to restart" and "a restart would fail on it". The restart exited 2.

## Cause

`restart_risk` did not look at the last reload.

## Fix

A reload that finds a bad file makes a restart unsafe until a later one succeeds. One kind of refusal does not: files that are sound, and only change the leader of a slot that has not expired. A restart is the cure for that, and the message says so.
So a reload now merges the files with each other first, and only then holds them against the running schedule.

## Tests

`a_restart_is_not_called_safe_while_a_file_is_bad` failed before the fix. The script `slips how=safe` passes.

## Cost

None. The node still can't know of a file that was spoilt and never reloaded.
