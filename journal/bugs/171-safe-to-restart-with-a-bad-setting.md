# 171: "safe to restart" after a reload that read a setting which a start refuses

Status: open

**Found by** a model testing the fix of [a bad file](136-safe-to-restart-with-a-bad-file.md). 0.5.0 has it too.

**How it showed.** `identity` named a missing file, or `dedicated-cores` a missing core. `reload` exited 0, `restart_risk` was empty, and the restart exited 2.

**Cause, by reading.** `read_files` in node/src/reload.rs neither reads the key nor calls `check_machine`.

**Proposed fix.** Do both, or call the risk unknown while a changed setting waits for a restart. Nobody has tried it yet.

**Test.** None yet. The script that showed it has not been ported.
