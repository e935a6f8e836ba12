# 2108: a cluster's only member is never ready after a failover and a restart

Status: fixed

Found by a model testing clusters without a peer list, at 6c29d806.

**Trigger.** One validator runs Keelway so far. Its spare takes over from the dead primary, which was its entrypoint, and later restarts.

**How it showed.** It said `has not joined` for ever, refused its own log to consumers, and let no other validator join.

**Cause.** A start took the node for joined only if the stored records had a peer.

**Fix.** Only a node that has joined writes that file. So one that finds its own record there, and no peer's, was the only member. It tries its entrypoints, waits 3 s for members to call, and then stands alone as a first node does.
No format changes, and a folder of an earlier release is mended too.

**Tests.** `the_only_member_restarts_without_its_entrypoint_after_a_failover` fails without the fix. `a_restart_does_not_make_such_a_node_the_only_member` keeps it apart from [bug 2105](2105-ready-while-cut-off.md). The script is `sole_member_restart.py`.
