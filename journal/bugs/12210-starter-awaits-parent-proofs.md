# 12210: a starter waits for `parent_root` proofs that it will never log

Status: fixed

Found by a model testing upgrades from 0.7.0.

**Cause.** A peer under Keelway's rules offers `parent_root` proofs for honest Alpenglow blocks that chain to an Alpenglow id. Under Solana's rules no peer's proof of that kind is logged, so each request ran out before the starter gave it up. Only offers of `chain` proofs were left out.

**Fix.** Offers of both kinds are left out. They are the only two that Solana's rules don't take from a peer.

**Test.** `starter_waits_for_parent_proofs.py`.
