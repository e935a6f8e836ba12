# 13601: at the switch, one leader's Tower block gets honest leaders accused

Status: fixed

Found by a model testing the second fix of 12202. No release had it.

**Cause.** A held proof was reported at the first Tower block past a margin, if most of the 16 newest blocks were Tower's. Just after the switch they still are, since most came before it.

**Fix.** It takes eight Tower blocks in a row, all of later slots than the node had when the conflict came. A leader with two turns in a row could still do it.

**Test.** `one_leaders_tower_blocks_after_the_switch_accuse_nobody` in `crates/node/tests/cluster/solana.rs`.
