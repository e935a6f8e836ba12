# 8006: one lost set silently ends a slot's entries

Status: fixed

Found by a model that tested the node beside Solana's validators and their source.

**Cause.** Entries were read through a follower, which gives only the ranges that run from index 0.

**Fix.** The feed also reads the logged sets beyond a hole that has lasted 100 ms. The ledger notes which incomplete sets end a batch, so the first batch after a hole comes too.

**Cost.** A slot's batches can now come out of order. Without the wait they would do so whenever two workers finish their sets out of order.

**Test.** `a_lost_set_holds_back_only_its_own_batch_and_none_comes_twice`.
