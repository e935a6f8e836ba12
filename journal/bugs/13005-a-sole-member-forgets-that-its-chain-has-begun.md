# 13005: the only member of a cluster forgets at a restart that its chain has begun

Status: open

It is what the fix of bug 13402 left.

**How it shows.** A spare is set up while the chain is quiet, so its log has no block. Its primary dies, it takes over, and it restarts before it has led. `MayLead` then offers no parent, and a second chain begins.

**Cause.** The blocks that its primary named are kept only in memory, and a log takes no block from before its start.

**A fix, not tried.** Store the newest named block in the data folder, and refuse a first block while that file exists.

**Test.** `lone_failover_begins_second_chain.py kill=1 restart=1`.
