# 10308: a few blocks of a far leader reach its neighbours by a detour

Status: fixed

Found by a model running [102 machines](../a-machine-for-each-member.md).

**How it showed.** With one proposer and sets of 32:32, the excess at p99 was 143 and 154 ms, where the model has 16. In the first run four blocks of 150 had over three quarters of the slowest 1%, nearly all at members in Asia. Their largest part was a detour of 115 ms by way of the relays.

**Cause,** probable. The model gives that cluster 153 ms at p99 with `--tree-only`, and 16 with near relays, so those blocks seem to have gone down the tree.
A leader went by each member's last round trip. Its 101 probes leave within 20 ms, so one pause of its machine makes every member look far. Those machines lost a tenth of their time, and up to half.

**Fix.** A leader goes by the least of the last three round trips. This was not run on the machines again.

**Test.** `a_leader_that_was_paused_during_its_last_probes_still_knows_who_is_near`.
