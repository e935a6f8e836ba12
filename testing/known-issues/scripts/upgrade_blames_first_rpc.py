"""The first RPC is always right, but is down at the first start. The second misnames one leader.
That start is by 6c29d806. The node is then upgraded, with both RPCs up.

Exit 1 if a block is lost, or a wrong one is delivered. control=1: the new build makes the folder.
"""

import signal

from rigs.basics import CONTROL, until
from rigs.builds import release
from rigs.cluster import Node, light, main
from rigs.epochs import BY_RPC, AgaveRpc, LateLeader

OLDER = release("6c29d806")


async def case(net):
    chain = LateLeader(net, 5060)
    light(net)
    first, second = await AgaveRpc(chain).start(), await AgaveRpc(chain).start()
    first.is_up, second.leaders = False, chain.misnamed
    second.delay = {"getLeaderSchedule": 0.5}
    node = Node(net, "node", rpc=[first.url, second.url], slot_ms=400, **BY_RPC)
    await node.start(None if CONTROL else OLDER)
    await until(node.ready, 30)
    chain.feed([node])
    await chain.at(5020)
    await node.stop(signal.SIGTERM)
    first.is_up = True
    await net.start([node])
    return await chain.misleads(node)


main(case)
