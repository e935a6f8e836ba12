# 940: hundreds of members that join at once drown in their own greetings

Status: fixed

Found by the first run of `keelway testnet --nodes 600 --entrypoints 8`.

**Trigger.** A cluster without a peer list starts on machines that are short of CPU, so that notes wait for over 1.5 s.

**How it shows.** Nodes say that they are cut off, entrypoints time out, and the number of connections keeps rising. Afterwards `status` can blame peers for other stakes.

**Fix.** Late answers count, notes are read in batches, and silent members are greeted a few at a time. [The journal](../records-and-observers-at-scale.md#joining-at-once) has the trials.

**Test.** `a_busy_cluster_takes_a_new_member_by_notes_and_blames_nobody_for_other_stakes`. Its world has no CPU, so only a run of the testnet shows the batches and the paces.
