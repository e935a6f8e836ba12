# 10320: members that lose their disks together forget the others

Status: fixed

**Trigger.** Seed 6700 of the simulator of whole nodes. Three members join by entrypoints. Both entrypoints are wiped while the third member is down. A model then showed it on real nodes.

**How it showed.** The two began a new cluster and were ready. A fetch of a block that only the third held gave `not_found` with no unreachable peer, and `MayLead` offered no parent.

**Cause.** Every copy of the third member's record was gone or out of reach, which looks just like the first two nodes of a new cluster. The node guessed that it was one.

**Fix.** Until a node has once been ready on its folder, all stake without a record counts as silent, and it stores no records. A founder says with `--cold-start` that the cluster is new. See [the rule and its cost](../evidence.md).

**What is left.** Wiped members that have five eighths of all stake start by themselves, as a new chain's must. Their denials are [bug 13004](13004-wiped-majority-denies-a-block.md).

**Tests.** `stake_without_a_record_is_silent_until_the_node_has_once_been_ready`, and `an_entrypoint_that_has_lost_its_disk_founds_no_second_cluster`.
