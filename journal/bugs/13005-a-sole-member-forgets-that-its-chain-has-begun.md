# 13005: the only member of a cluster forgets at a restart that its chain has begun

Status: fixed

It is what the fix of bug 13402 left.

**How it shows.** A spare is set up while the chain is quiet, so its log has no block. Its primary dies, it takes over, and it restarts before it has led. `MayLead` then offers no parent, and a second chain begins.

**Cause.** The blocks that its primary named are kept only in memory, and a log takes no block from before its start.

**Fix.** A spare, or the only member, writes `chain-begun` as soon as any block is named to it. It then offers no first block, unless it has `--cold-start`. At first the file counted only while the node was alone, and a model testing that began a second chain by listing a new, empty member. The file does not name the block: it would have to be rewritten for each one, and a stale name would be offered as a parent.

**What it leaves.** A spare that has never heard its primary knows of no block, just like a sole member that has lost its disk. Nor does a new spare of a node that has only this file, since no list can name a block without its id.

**Test.** `lone_failover_begins_second_chain.py kill=1 restart=1`.
