# 137: `log reset` moves any folder named `log`, and advises `rm -r` on it

Status: fixed

**Found by** a model testing the operator's tools.

**How it showed.** `log reset --data-dir var` moved a system's `var/log` aside.

## Cause

It checked only that the folder exists.

## Fix

The folder must be empty, or hold `identity` or a segment. It goes by names, since a log that is too damaged to open is the one that needs a reset.

## Tests

`reset_leaves_another_programs_log_folder_alone` failed before the fix.

Scripts that pass on real processes: `slips how=reset`.

## Cost

None.
