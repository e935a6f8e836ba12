# 8005: an `UpdateParent` is ignored, and a block that Solana makes final can be abandoned

Status: fixed

Found by a model that tested the node beside Solana's validators and their source.

**Cause.** A block's parent came only from its shreds, and a break in its chained roots abandoned it.

**Fix.** `rules = "solana"`, the default with `rpc`. See [the design](../solana-rules.md).

**Tests.** `crates/node/tests/cluster/solana.rs` and `crates/fragment/tests/fragment/alpenglow.rs`.
