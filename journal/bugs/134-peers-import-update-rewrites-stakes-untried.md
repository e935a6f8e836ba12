# 134: `peers import --update` rewrites stakes

Status: open

Found by a model testing the operator's tools.

**Trigger.** `peers import --update` on a list with coming changes.

**How it showed.** Stakes in force are rewritten, a member is dropped, or later changes vanish.

**Cause, by reading.** It keeps the last three changes, not the last four epochs, and nothing after `--from-slot` (keelway/src/commands/peers/mod.rs).

**Proposed fix.** Keep all changes within four epochs and after them, and refuse if too many remain. Nobody has tried it yet.

**Test.** `command_slips.py how=import`, `command_slips.py how=later`, in testing/known-issues/scripts. CI runs them and expects them to fail.
