# 2107: an old first node that boots without a network takes the running member's place

Status: fixed

Found by a model testing clusters without a peer list, at 6c29d806.

**Trigger.** The first node has been replaced on another machine. The old machine boots with an empty folder, and has no network for 9 s.

**How it showed.** Once the network was back, the running member became a spare for good.

**Cause.** A node that knew no peer elected itself as if most peers had followed it just then, and the later time wins.

**Fix.** While other keys have stake, such a node ranks as one that only a minority has voted for. It holds a true vote once it meets peers.

**Tests.** `a_first_node_that_starts_without_a_network_does_not_displace_the_running_member` fails without the fix. The script is `first_node_displaces_member.py`.

**Cost.** If two nodes with one key have each become the member without any peer, chance decides between them, and no longer the later start. `set-identity` still wins.
