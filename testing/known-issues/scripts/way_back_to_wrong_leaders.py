"""The first RPC is always right, but is down at the node's start. The second misnames one leader,
and then goes down. In a lull the first comes back and corrects that leader. Blocks come again,
and later the second comes back, still wrong. With restart=1, the lull is a restart of the node.

Exit 1 if a block is lost, or a wrong one is delivered. control=1: there is no lull.
"""

from rigs.basics import CONTROL, opt
from rigs.cluster import Node, light, main
from rigs.epochs import BY_RPC, AgaveRpc, LateLeader


async def case(net):
    chain = LateLeader(net)
    light(net)
    first, second = await AgaveRpc(chain).start(), await AgaveRpc(chain).start()
    first.is_up, second.leaders = False, chain.misnamed
    node = Node(net, "node", rpc=[first.url, second.url], slot_ms=400, **BY_RPC)
    await net.start([node])
    feeding = chain.feed([node])
    await chain.at(5020)
    second.is_up, restarts = False, opt("restart", 0) and not CONTROL
    if restarts:
        await node.stop()
    elif not CONTROL:
        feeding.cancel()
    await chain.at(5036)
    first.is_up = True
    if restarts:
        await net.start([node])
    await chain.at(5050)
    if feeding.cancelled():
        chain.feed([node])
    await chain.at(5065)
    second.is_up = True
    return await chain.misleads(node)


main(case)
