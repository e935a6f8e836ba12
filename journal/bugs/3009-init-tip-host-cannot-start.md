# 3009: `init --tip host` writes a config that can't start

Status: fixed

Found by a model testing the operator's tools and the clients.

**How it showed.** `run` exited with 2: "the folder holds no *.json file". The host meant to give the leaders by `SetEpoch`.

**Cause.** `init` named a new, empty `schedules/` unless there was an RPC, an upstream or an entrypoint.

**Fix.** It leaves that out with `--tip host` too. A host that has schedule files gives `--schedule`.

**Tests.** `init_names_no_empty_schedule_folder_for_a_host_that_sets_the_tip`, and `init_tip_host_cannot_start.py`.
