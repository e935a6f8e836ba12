# 13604: two turns without headers hide an Alpenglow chain's conflicts

Status: fixed

Found by a model testing the second fix of 12202. No release had it.

**Cause.** Eight blocks without a header made the chain count as Tower's again, and so the next 64 slots as near the switch.

**Fix.** Once a run has seen the chain leave Tower, it never counts as Tower's again.

**Test.** `blocks_without_headers_hide_no_conflict_once_the_chain_has_left_tower` in `crates/node/tests/cluster/solana.rs`.
