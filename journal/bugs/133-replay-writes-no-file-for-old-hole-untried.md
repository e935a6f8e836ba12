# 133: a later `replay` writes no file for an old hole

Status: open

Found by a model testing the operator's tools.

**Trigger.** A later `replay` fills an old hole in a folder with over 95.

**How it showed.** It exits 0, and writes no file for those blocks.

**Cause, by reading.** `replay` reads through a cursor that keeps 95 holes, so older blocks come as `late`, which it ignores (keelway/src/commands/replay).

**Proposed fix.** Read with no bounded cursor, and write a file for each `late`. Nobody has tried it yet.

**Test.** `replay_writes_no_file_for_old_hole.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
