# 8009: the observer of a wiped first node names gaps for blocks that the cluster holds

Status: fixed

Found by a model testing 0.7.0.

**How it showed.** A cluster's first node was cut off together with its observer, and lost its disk. The observer's History gave `not_found` gaps.

**Cause.** Before it names a gap, History checks that a peer still lists blocks. The upstream listed its empty log, and had no way to say that it had met no member.

**Fix.** Such an upstream marks its lists to observers and spares as `Partial`, with `is_cut_off`. They give its blocks, and don't take that list for contact with the cluster.

**Not covered.** An observer does not pass that mark on to its own observers' lists, and an upstream of 0.7.0 does not send it. Fetch by id is covered in both cases.

**Test.** `nor_do_its_spare_and_its_observer`.
