"""For its first 3 s, an RPC names wrong leaders for the next epoch. It is right from then on, 40 s
before that epoch. Exit 1 if a block is lost. control=1: it is always right.
"""

from rigs.basics import CONTROL, sleep
from rigs.blocks import Key
from rigs.cluster import Consumer, Node, light, main
from rigs.epochs import BY_RPC, AgaveRpc, Chain


async def case(net):
    chain = Chain(net, [Key(f"leader{i}") for i in range(7)], first=5890)
    rpc = await AgaveRpc(chain).start()
    right = rpc.leaders
    if not CONTROL:
        rpc.leaders = lambda n: right(5 if n == 6 else n)
    light(net)
    node = Node(net, "node", rpc=rpc.url, slot_ms=400, **BY_RPC)
    await net.start([node])
    await sleep(3)
    rpc.leaders, consumer = right, Consumer(node)
    chain.feed([node])
    await chain.at(6055)
    net.say(consumer.account(range(5950, 6050)))
    return set(range(5950, 6050)) - set(consumer.blocks)


main(case)
