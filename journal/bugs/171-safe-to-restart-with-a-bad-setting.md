# 171: "safe to restart" after a reload that read a setting which a start refuses

Status: fixed

**Found by** a model testing the fix of [a bad file](136-safe-to-restart-with-a-bad-file.md). 0.5.0 has it too.

**How it showed.** `identity` named a missing file, or `dedicated-cores` a missing core. `reload` exited 0, `restart_risk` was empty, and the restart exited 2.

**Cause.** `read_files` in node/src/reload.rs neither reads the key nor calls `check_machine`.

| Option | Why not |
| --- | --- |
| Refuse the reload | A node whose key file was removed on purpose would not get its next schedule |
| Call the risk unknown while any setting waits for a restart | An operator who edits the config and then waits for "safe to restart" would wait for good |

**Fix.** A reload tries what a start would: the cores, the API's socket, whether a new `data-dir` can be made, the memory plan, the addresses, the chain version, the key and its line in the list. It applies its files all the same, and `restart_risk` names the fault until a reload finds none.

**Test.** `a_restart_is_not_called_safe_while_a_start_would_refuse_the_settings` and `a_restart_is_not_called_safe_while_the_data_folder_can_not_be_made`.

**Cost.** None. A reload does not read the log in a new `data-dir`, or try whether a new port is free.
