# 3205: a node that joins with only the last epoch is ready alone

Status: fixed

Found by a model checking a record of clients' requests, at 4fbcbcee.

**Trigger.** The host gives the last epoch first, and the current one a moment later. No running member had stake in the last.

**How it showed.** The node was ready with none of the window's 24 blocks. They came afterwards. 6c29d806 does the same.

**Cause.** It dropped each of its entrypoint's records as a stranger's, and still counted as joined. With no peer in its list, it took itself for the only member.

**Fix.** A page that has strangers, and leaves a joining node without any peer, counts as a failed call. `status` gives the cause, and the node tries again.

**What would not do.** The same rule for a node that joins again after its peers have lost their stake. An entrypoint that has left keeps its own record, so the last member would stay cut off. A seeded test showed that.

**Tests.** `a_node_does_not_join_while_its_stakes_name_none_of_the_running_members` fails without the fix. The script is `joins_with_old_stakes.py`.

**Cost.** Such a node joins only once it has an epoch in which a running member has stake. So if its entrypoint has lost its stake and knows no other member, the node must name itself in its place.
