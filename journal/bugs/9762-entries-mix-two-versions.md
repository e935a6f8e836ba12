# 9762: entries mix two versions of a slot

Status: fixed

Found by a model that read the code. No release had it.

**Trigger.** Under Solana's rules, a node gets some sets of each of two versions. Clients of entries got batches of both, in a row or from beyond a hole, even after the node had reported the break.

**Cause.** Only a conflict that abandons the slot stopped its entries.

**Fix.** A slot's entries stop at a break. A range shows that by its root. Sets beyond a hole are held against the slot's logged conflicts, and so is a range that fills such a hole, which therefore waits for its commit.

**Cost.** A broken block that Solana makes final gives no entries past the break. The node can't tell it from two versions.

**What no node can do.** If no fragment of a set has come, nothing shows whether the sets on each side of it are of one version. Waiting for the tie would hold back every honest batch after a lost set, which was bug 8006. An equivocating leader's entries may be void in any case, so the later batches are given.

**Test.** `entries_of_a_slot_stop_at_any_sign_of_a_second_version`.
