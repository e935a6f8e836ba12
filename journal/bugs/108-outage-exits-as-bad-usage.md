# 108: `history` and `fetch` exit as for bad usage when the node is down or cut off

Status: fixed

**Found by** a model following up leads from reading.

**How it showed.** They exited 2, which tells a script that a retry can't help.

## Cause

Every error that reached `main` gave 2.

## Fix

An error that the client calls temporary gives 1, in every command. A socket that may not be opened still gives 2. A mistyped folder looks like a node that is down, and gives 1 as in `status`.

## Tests

`a_node_that_is_away_is_no_bad_usage` failed before the fix. `a_reload_takes_all_of_the_files_or_none_and_says_which` expected 2 for a node that is down, and now expects 1.

Scripts that pass on real processes: `outage_exits_as_bad_usage`.

## Cost

None.
