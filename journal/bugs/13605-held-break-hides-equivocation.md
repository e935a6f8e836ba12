# 13605: a held chain break hides its slot's later equivocation

Status: fixed

Found by a model testing the second fix of 12202. No release had it.

**Cause.** A slot in doubt keeps one proof and passes over later conflicts. If that proof was a break, which abandons nothing, the equivocation was lost.

**Fix.** A break is never held back, so every held proof abandons its slot.

**Test.** `a_broken_chain_near_the_switch_is_delivered_and_reported` in `crates/node/tests/cluster/solana.rs`.
