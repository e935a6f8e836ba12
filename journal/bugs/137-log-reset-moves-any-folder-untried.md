# 137: `log reset` moves any folder named `log`

Status: open

Found by a model testing the operator's tools.

**Trigger.** `log reset` is given a folder with another program's `log/`.

**How it showed.** It moves that folder, and advises `rm -r` on it.

**Cause, by reading.** It checks only that the folder exists (keelway/src/commands/log/reset.rs).

**Proposed fix.** Require an `identity` file, a segment, or an empty folder. Nobody has tried it yet.

**Test.** `command_slips.py how=reset`, in testing/known-issues/scripts. CI runs it and expects it to fail.
