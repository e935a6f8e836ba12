# 6107: a fetch that is open during a takeover says `not_found`

Status: fixed

Found by a model checking a record of clients' requests.

**How it showed.** A spare took over while its fetch waited for the only holder. The fetch denied the block in 8 of 24 runs.

**Cause.** The search had begun as a spare's, which asks only the primary. Once replaced, that node no longer speaks for the cluster.

**Fix.** By the rule of bug 6105, the fetch searches again after a takeover or a change of role.

**Tests.** `takeover_denies_block.py`.

**Since 0.8.0.** [The three answers](../has-lacks-or-does-not-know.md) have replaced this fix, and its Rust tests. The scripts are unchanged.
