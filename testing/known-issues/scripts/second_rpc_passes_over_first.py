"""Both RPCs give the node the right leaders. The node restarts, and the first RPC is down from then
until slot 5070, or with back=0 for good. Meanwhile the second begins to misname one leader.

Exit 1 if a block is lost, or a wrong one is delivered. control=1: no node restarts.
"""

from rigs.basics import CONTROL, opt, sleep
from rigs.cluster import Node, light, main
from rigs.epochs import BY_RPC, AgaveRpc, LateLeader


async def case(net):
    chain = LateLeader(net)
    light(net)
    first, second = await AgaveRpc(chain).start(), await AgaveRpc(chain).start()
    node = Node(net, "node", rpc=[first.url, second.url], slot_ms=400, **BY_RPC)
    await net.start([node])
    chain.feed([node])
    await chain.at(5016)
    first.is_up = False
    if not CONTROL:
        await node.stop()
        await net.start([node])
    await sleep(6)
    second.leaders = chain.misnamed
    await chain.at(5070)
    first.is_up = opt("back", 1)
    return await chain.misleads(node)


main(case)
