"""A lone node has the right leaders, and its first RPC is always right. The second misnames one
leader. No block comes for `lull` slots, or with restart=1 the node is down that long.
That leader's turns begin later. With forget=1, the first RPC is down in the lull, and the node
restarts at its end.

Exit 1 if a block after the lull is lost. control=1: there is no lull.
"""

from rigs.basics import CONTROL, opt, sleep
from rigs.blocks import Key
from rigs.cluster import Consumer, Node, light, main
from rigs.commands import said
from rigs.epochs import BY_RPC, AgaveRpc, Chain


async def case(net):
    keys, small, false = [Key(f"leader{i}") for i in range(4)], Key("small"), Key("false")

    class Turns(Chain):
        def __getitem__(self, slot):
            return small if slot >= 5100 and slot // 4 % 5 == 0 else keys[slot // 4 % 4]

    chain = Turns(net, keys + [small])
    first, second = await AgaveRpc(chain).start(), await AgaveRpc(chain).start()
    second.delay = {"getLeaderSchedule": opt("delay", 0.2)}
    light(net)
    node = Node(net, "node", rpc=[first.url, second.url], slot_ms=400, **BY_RPC)
    await net.start([node])
    feeding = chain.feed([node])
    await sleep(3)
    consumer = Consumer(node)
    second.leaders = lambda n: {
        false.text if k == small.text else k: v for k, v in first.leaders(n).items()
    }
    await chain.at(5020)
    if opt("restart", 0) and not CONTROL:
        await node.stop()
        await chain.at(5020 + opt("lull", 16))
        await net.start([node])
    elif not CONTROL:
        feeding.cancel()
        first.is_up = not opt("forget", 0)
        await chain.at(5020 + opt("lull", 16))
        if opt("forget", 0):
            await node.stop()
            first.is_up = True
            await net.start([node])
        chain.feed([node])
    await chain.at(5170)
    wanted = range(5090, 5165)
    net.say(consumer.account(wanted), "; corrections:", len(said(node, "an RPC corrected")))
    net.say("the sound RPC is", first.url, *said(node, "an RPC")[-4:])
    return set(wanted) - set(consumer.blocks)


main(case)
