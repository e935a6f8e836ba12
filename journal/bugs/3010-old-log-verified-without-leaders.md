# 3010: `log verify` on `old-1/` checks no signature on a node with an RPC

Status: fixed

Found by a model testing the operator's tools and the clients.

**How it showed.** After `log reset`, it said "good on 0 sets", and advised a schedule file that such an operator does not have.

**Cause.** It looked for the stored epochs in `old-1/`. The reset leaves them in the data folder.

**Fix.** The commands that read an `old-N/` with no epochs of its own take those of the folder above. That also serves logs that were set aside earlier, which a link made by the reset would not.

**Tests.** `a_lone_node_follows_its_rpc_through_the_warm_up_and_restarts_without_it` now resets and verifies again, and `old_log_verified_without_leaders.py`.
