# 3208: a wiped only member does not join beside an unstaked entrypoint

Status: fixed

Found by a model testing the fix of [3205](3205-joins-with-old-stakes.md).

**Trigger.** A cluster's only member is wiped, and its `entrypoint` also names a running node without stake. It does not join until it names only itself.

**Cause.** An entrypoint that has lost its stake still gives its own record. To the caller that is a stranger's, which suggests that its own stakes are old, so it did not join.

**Fix.** At first, an entrypoint left its record out if by its own stakes only the caller had any. That caused [4311](4311-stale-entrypoint-lets-join-alone.md), which has the present rule.

**What would not do.** To let the caller ignore such a page when its stakes name no other key: they may be the last epoch's. To leave the record out whenever the entrypoint has no stake: members no longer talk to it, so it may not know of newer ones.

**Tests.** `a_wiped_node_joins_beside_a_retired_one_only_as_the_first_and_if_both_know_no_other_key`, and `unstaked_entrypoint_blocks_start.py`.

**Cost.** None. The protocol is unchanged, so an entrypoint of 6c29d806 still keeps such a node out.
