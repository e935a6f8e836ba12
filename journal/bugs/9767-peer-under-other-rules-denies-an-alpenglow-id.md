# 9767: a peer that logged a block under Keelway's rules denies its Alpenglow id

Status: fixed

Found by a model that read the code.

**How it showed.** Every holder of a block runs 0.7.0, or logged it before it changed to Solana's rules. A fetch by the block's Alpenglow id then says that nobody has it, and `Follow` says `missing` for such an ancestor. It ends once those blocks are no longer wanted.

**Cause.** Such a log has no Alpenglow ids, so the peer answers that it lacks the block.

**Fix.** A peer that has no set with the root that is asked for looks at its whole block of that slot. If that has an Alpenglow header and the log lacks its Alpenglow id, the peer gives it, and the asker takes it as a guess and checks the id. A peer of 0.7.0 can't do that, so under Solana's rules its denial counts as one unreachable peer.

**Not chosen.** After each miss, to fetch every version that peers list. It would also get blocks from 0.7.0, but doubles the cost of every miss for good.

**Tests.** `every_call_takes_either_id_from_the_log_from_a_peer_and_from_a_log_of_other_rules` and `old_peer_denies_alpenglow_id.py`.
