# 12203: one bad RPC, or a restart without any, keeps the node out of gossip

Status: fixed

Found by two models testing the node with mock validators.

**Cause.** One loop asked the RPCs in turn for the validators' addresses, and waited out every `Retry-After`. The addresses were only in memory, and were dropped 600 s after a list that lacked them.

**Fix.** Each RPC has a loop of its own. The leaders' addresses are stored in `solana-validators`, and an address is kept until a list names another or 16,384 newer ones push it out.

**Cost.** On a large cluster, each RPC is asked for the list once a minute, where they shared that before. The file is about 100 bytes a leader.

**Tests.** `a_restart_needs_no_rpc_to_find_the_validators` and `an_rpc_that_hangs_keeps_no_other_from_listing_the_validators` in `crates/keelway/tests/epochs/gossip.rs`.
