# 361: `doctor` passes and `status` says that a restart is safe, where a start fails

Status: fixed

**Found by** a model testing the operator's tools.

**How it showed.** With `metrics` on the node's own TCP port, or a `data-dir` or `api-socket` that another node uses. `status` also said safe for a port that another program holds.

## Cause

The two had separate checks. A reload tried only the IP addresses. `doctor` tried the ports one at a time, and took any node on the socket for its own.

## Fix

Both use one check, of the ports, the folder's lock and the socket. After a reload it leaves out what the running node will free. A start refuses `metrics` on the peers' port at once, with exit code 2.
`doctor` takes the node on the socket for the config's own only if that has its key or its address. Otherwise it fails, or warns if either has no key.

The script then showed that `status` also said safe for a `memory-limit` above the container's. Only `keelway run` knows the limits of the process, so it now gives the node that check for each reload.

## Tests

`a_restart_is_not_called_safe_while_another_program_has_what_it_needs`, `doctor_fails_what_another_node_or_the_node_itself_has_taken` and `a_restart_is_not_called_safe_while_the_settings_pass_a_limit_of_the_process` failed before the fix. On real processes, `doctor_vs_run` finds no disagreement.

## Cost

A reload binds each new port for a moment. `status` still tells only what the last reload found.
