# 525: a node can forward to a multicast group, but can't receive from one

Status: fixed

Found by a model that used 0.6.0 as an operator with a multicast feed would.

**Trigger.** Fragments are sent to a group, and a node listens on the group's port.

**How it showed.** The node gets none of them, unless another program on its machine has joined the group.

**Cause.** The node never joins.

**Fix.** The setting `join-group`. See [sources and groups](../sources-and-groups.md).

**Test.** `multicast_never_joined.py`, whose receiver now names the group, and `multicast_groups.py`.
