# 13301: a second version with a header replaces a final Tower block

Status: fixed

Found by a model testing the first fix of 12202. No release had it.

**Cause.** Any whole version with a header took the place of one without, so a lying leader could remove its final block from the log, with no conflict.

**Fix.** Only a version that most of the newest blocks descend from does, and only once three quarters of the newest 32 have headers. A leader with six of eight turns in a row could still do it.

**Test.** `a_version_with_a_header_is_a_conflict_and_replaces_nothing_if_the_chain_stays_under_tower` in `crates/node/tests/cluster/solana.rs`.
