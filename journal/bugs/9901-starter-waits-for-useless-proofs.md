# 9901: under Solana's rules, a starter waits for proofs that it never logs

Status: fixed

Found by a model that restarted nodes in a cluster with a member of 0.7.0, while leaders signed broken chains.

**How it showed.** One broken block in the window made a start take 4 s in place of 0.1 s. While such blocks kept coming, the node stayed unready with "0 slots to go", and refused consumers.

**Cause.** A peer under Keelway's rules offers a `chain` proof for such a block. The starter asked for it, but logs a break as a kind that peers don't know. So the request was never met, and catching up waits while any request for a proof is open.

**Fix.** Under Solana's rules, the node takes that kind out of every offer.

**Test.** `starter_waits_for_chain_proofs.py`.
