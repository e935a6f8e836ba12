# 13004: without a peer list, wiped members deny a block of a member that they have forgotten

Status: open

Found by the simulator of whole nodes, in seeds 61300590, 61300749 and 61302810. It is what is left of [bug 10320](10320-wiped-members-forget-the-others.md).

**How it shows.** Members with five eighths of the stake lose their disks, or come back with disks from before they had stored any record. Another member is out of reach. They become ready, as the contract allows. A fetch or History then denies a block of that member with `unreachable_peers` 0, which says that nobody has it.

**Cause.** They have no record of that member, so it looks like a validator that runs no node.

**A fix, not tried.** Count each staked key without a record as unreachable. That is true to what the node knows, but no node of a partly adopted chain could then ever say that nobody has a block. A program that asks until it gets that answer would never end.

**Test.** `wiped_majority_denies_block.py`. The simulator excuses exactly this: a denial by a member that has lost its disk along with another, and has not learned of every member since its start. That excuse is wider than bug 10320's was, which ended once the member had known all on that disk. So the three seeds pass only because this bug is excused.
