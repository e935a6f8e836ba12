# 513: the manual's recipe saves an RPC's error as a schedule

Status: fixed

**Found by** a model following the manual of 0.6.0.

**How it showed.** The RPC answered with an error. The recipe moved that into `schedules/`, the reload was refused, and the next start exited 2.

## Cause

Nothing looked at the download. The recipes with `solana leader-schedule >`, which `init` also printed, left an empty file in the same way.

## Fix

Every recipe pipes into `keelway schedule save FILE`. It parses its input as a start does, holds it against the folder's other schedules, and replaces the file in one step.

## Not taken

- `curl --fail` alone. An RPC's errors, and the `null` for an unknown epoch, come with HTTP status 200.
- A check with `jq`. It needs another program, and passes a good reply under a wrong first slot, which contradicts the last epoch and stops a start too.
- Having a start skip a bad file. The node would then start without leaders that its operator believes it has.

## Tests

`a_failed_download_leaves_the_schedules_that_a_start_reads_as_they_were` takes the recipe from docs/joining.md and runs it against a mock with nine kinds of bad answer. It failed on the old recipe.
