# 9763: two versions that share their last set are never reported

Status: fixed

Found by a model that read the code. No release had it.

**Trigger.** Under Solana's rules, two nodes hold versions of an old block that differ only before a break. Neither reported an `equivocation`.

**Cause.** Both listed the same id. And a comparison looked only at the last sets.

**Fix.** The ids now differ. If the last sets are the same, the comparison goes back through the peer's sets to the first that differs.

**Test.** `versions_that_share_their_last_set_are_reported`.
