# 10320: members that lose their disks together forget the others

Status: open

**Trigger.** Seed 6700 of the simulator of whole nodes. Three members join by entrypoints. Both entrypoints are wiped while the third member is down.

**How it shows.** The two begin a new cluster and are ready. A fetch of a block that only the third holds gives `not_found` with no unreachable peer.

**Why it is open.** The contract lets a node say that nobody has a block only if no peer was unreachable, and makes no exception for this. The simulator excuses it in `may_miss_members`, which must go with the fix.

**Why no node can know.** Every copy of the third member's record is gone or out of reach. Its key has stake, but so have the validators that run no node, and a chain may adopt Keelway a few validators at a time. So this looks just like the first two nodes of a new cluster.

**The option that we did not take.** Count each staked key without a record as unreachable. Then no node of a partly adopted chain could ever say that nobody has a block. A peer list avoids the case, and so does one entrypoint that keeps its disk and is in reach.
