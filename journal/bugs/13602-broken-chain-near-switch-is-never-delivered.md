# 13602: just after the switch, a block with a broken chain is never delivered

Status: fixed

Found by a model testing the second fix of 12202. No release had it.

**Cause.** A break after a header set was held back as a possible mix of two versions, and its slot delivered no more. Nothing resumed it if the chain went on under Alpenglow.

**Fix.** A break is never held back. That reopens a part of 13303.

**Test.** `a_broken_chain_near_the_switch_is_delivered_and_reported` in `crates/node/tests/cluster/solana.rs`.
