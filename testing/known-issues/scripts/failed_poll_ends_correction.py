"""The only RPC misnames one leader for its first 2 s, and is right from then on. Its schedule
then takes `delay` seconds, and it refuses one call for the slot in `every`, as a rate limit does.

Exit 1 if a block is lost, or a wrong one is delivered. control=1: no call is refused.
"""

from rigs.basics import CONTROL, opt, sleep
from rigs.cluster import Node, light, main
from rigs.epochs import BY_RPC, AgaveRpc, LateLeader


async def case(net):
    chain = LateLeader(net)
    light(net)
    rpc = await AgaveRpc(chain).start()
    rpc.leaders = chain.misnamed
    if not CONTROL:
        rpc.refuses = lambda it: it == "getSlot" and rpc.calls[it] % opt("every", 6) == 0
    node = Node(net, "node", rpc=rpc.url, slot_ms=400, **BY_RPC)
    await net.start([node])
    chain.feed([node])
    await sleep(2)
    rpc.leaders, rpc.delay = rpc.list_leaders, {"getLeaderSchedule": opt("delay", 4.5)}
    return await chain.misleads(node)


main(case)
