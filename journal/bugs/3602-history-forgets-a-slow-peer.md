# 3602: in a small cluster, History leaves out the versions of a peer that was once slow

Status: fixed

Found by the simulator's seed 702710, at 6c29d806.

**How it showed.** A call gave one version of slot 1071 and no gap, though two honest peers held the other. On real nodes it is enough to pause the other version's holder for 6 s.

**Cause.** A peer that misses one answer, or costs 3 s, is no longer followed, and is asked only about slots that seem empty. In a large cluster such peers still list every slot before the call moves on. A cluster of up to 33 left that out, since it follows all peers at first.
In the seed, every peer had listed blocks that could not be had, and by slot 1027 none was followed any more.

**Fix.** In a small cluster too, a peer that is not followed must list the range's slots, as long as it counts as reachable. While all are followed, a call makes the same requests as before.
The first try also waited 20 s for a liar who lists one slot a page, which `short_pages_count_as_waste` caught. No honest page is that short, so such a peer is still asked only about empty slots.

**Wrong guess.** The first suspect was the last round, which counts a resting peer's slots as listed. It never ran in this cluster of seven.

**Tests.** `a_peer_of_a_small_cluster_that_was_slow_still_lists_its_other_version`, and `history_forgets_slow_peer.py`.
Two tests asserted the fault: that a call does not wait for a slow or busy peer where others list a block. One came with the fix of [bug 55](055-liar-holds-history-open.md). They keep their times for a fill, and now also fix the longer time of a whole call.

**What the fix broke.** A model that tested it saw a call wait 24 s for a member whose machine had vanished, against 4 s before. A stall on an open connection counts as busy, and that lasted through the later tries.
That is [bug 3607](3607-vanished-member-holds-history.md).
The two tests' old times can't come back for a whole call. Their peers are up, and look exactly like the slow holder of another version.

**Cost.** A range without empty slots now waits about 20 s for a peer that is up but busy, slow or catching up. A fill, or a call with `skip_last_round`, does not wait.
