# 371: `status` misses a chain that runs through another version of a block

Status: fixed

**Found by** a model testing the operator's tools, on real processes of b532365.

**How it showed.** A leader equivocated, the node completed one version, and the chain built on the other. Thirty blocks later `status` exited 0 and `ancestor_missing` was 0.

**Cause.** The monitor linked blocks by slot alone. Its tests hid that, since all their blocks named the same false parent id.

**Fix.** It links them by slot and id, with the type that the ancestry uses. A start now always reads the links of the last 4,096 slots. It used to skip that if no slot had been missed, which says nothing of versions.

**Test.** `an_ancestor_of_which_the_log_has_another_version_is_named_across_a_restart` fails without the fix. The older tests of that file now build real chains, with their assertions unchanged. The finder's script passes on real processes.

**Cost.** 40 more bytes for each of 4,096 blocks, and that read in the background after each start.

**The fix's own bug.** A model testing the fix found that the longer read now met old damage, and gave up there. A restart then hid any missing ancestor. The read now steps over damaged slots. `damage_to_an_old_segment_hides_no_missing_ancestor_after_a_restart` fails without that.
