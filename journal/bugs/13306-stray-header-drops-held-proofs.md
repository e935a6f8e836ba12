# 13306: one block with a header drops every held Tower conflict

Status: fixed

Found by a model testing the first fix of 12202. No release had it.

**Cause.** The first block past the margin decided alone whether the chain had switched.

**Fix.** A held proof is reported once eight later blocks in a row have no header, and is kept for 256 slots until then.

**Test.** `a_few_leaders_headers_only_delay_a_tower_conflict` in `crates/node/tests/cluster/solana.rs`.
