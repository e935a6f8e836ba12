"""Both RPCs give the right leaders. Then the first misnames one, while blocks come. The second is
always right, but its schedule takes 3 s, and it refuses one call for the slot meanwhile.

Exit 1 if a block is lost, or a wrong one is delivered. control=1: no call is refused.
"""

from rigs.basics import CONTROL, sleep, until
from rigs.cluster import Node, light, main
from rigs.epochs import BY_RPC, AgaveRpc, LateLeader


async def case(net):
    chain = LateLeader(net)
    light(net)
    first, second = await AgaveRpc(chain).start(), await AgaveRpc(chain).start()
    node = Node(net, "node", rpc=[first.url, second.url], slot_ms=400, **BY_RPC)
    await net.start([node])
    chain.feed([node])
    await chain.at(5020)
    first.leaders, second.delay = chain.misnamed, {"getLeaderSchedule": 3}
    asked = first.calls["getLeaderSchedule"]
    assert await until(lambda: first.calls["getLeaderSchedule"] > asked, 30)
    await sleep(1.5)
    refused = second.calls["getSlot"] + 1
    second.refuses = lambda it: it == "getSlot" and second.calls[it] == refused and not CONTROL
    return await chain.misleads(node)


main(case)
