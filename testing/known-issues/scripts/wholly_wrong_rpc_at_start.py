"""The second of two RPCs names a false key for every slot, and blocks begin 1 s after the node's
start. The first RPC's leaders must win, even if the second's come sooner.

Exit 1 if a block is lost from `grace` slots after the first on. Options: grace=12
control=1: both RPCs are right.
"""

from rigs.basics import CONTROL, opt, sleep, within
from rigs.cluster import Consumer, Node, light, main
from rigs.epochs import BY_RPC, AgaveRpc, LateLeader


async def case(net):
    chain = LateLeader(net)
    rpcs = [await AgaveRpc(chain).start() for _ in range(2)]
    if not CONTROL:
        rpcs[1].leaders = lambda n: {chain.false.text: list(range(chain.epoch))}
    light(net)
    node = Node(net, "node", rpc=[it.url for it in rpcs], slot_ms=400, **BY_RPC)
    await net.start([node])
    await sleep(1)
    first = chain.tip() + 1
    consumer = Consumer(node, "--from-slot", first)
    chain.feed([node])
    wanted = range(first + opt("grace", 12), first + opt("grace", 12) + 20)
    await chain.at(wanted.stop)
    has_all = await within(lambda: set(wanted) <= set(consumer.blocks), 10)
    net.say(consumer.account(range(first, wanted.stop)))
    return not has_all


main(case)
