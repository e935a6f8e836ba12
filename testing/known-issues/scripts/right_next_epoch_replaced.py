"""A lone node has the next epoch's right leaders. Its RPC names wrong ones from 20 s to 2 s before
the turn, and is right from then on. Exit 1 if a block is lost. control=1: the RPC stays right.
The RPC is `lag` slots behind.
"""

from rigs.basics import CONTROL, opt, sleep
from rigs.blocks import Key
from rigs.cluster import Consumer, Node, light, main
from rigs.commands import said
from rigs.epochs import BY_RPC, AgaveRpc, Chain


async def case(net):
    chain = Chain(net, [Key(f"leader{i}") for i in range(4)], first=5920)
    rpc, false = await AgaveRpc(chain).start(), {Key("false").text: list(range(chain.epoch))}
    rpc.lag = lambda: opt("lag", 0)
    light(net)
    node, right = Node(net, "node", rpc=rpc.url, slot_ms=400, **BY_RPC), rpc.leaders
    await net.start([node])
    chain.feed([node])
    await sleep(2)
    consumer = Consumer(node)
    await chain.at(5950)
    rpc.leaders = lambda n: false if n == 6 and not CONTROL else right(n)
    await chain.at(6000 - opt("before", 5))
    rpc.leaders = right
    await chain.at(6045)
    wanted = range(5990, 6040)
    net.say(consumer.account(wanted), "; corrections:", len(said(node, "an RPC corrected")))
    return set(wanted) - set(consumer.blocks)


main(case)
