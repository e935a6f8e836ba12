"""Of four leaders, only one's blocks reach the node. The first RPC misnames that one, so no block
is taken. The second RPC is always right. With late=1, the first is down for the first 10 slots.

Exit 1 if no block has come after `wait` seconds (RP8). control=1: the second RPC is the wrong one.
"""

import asyncio

from rigs.basics import CONTROL, opt, until
from rigs.blocks import Key
from rigs.cluster import Consumer, Node, light, main
from rigs.commands import said
from rigs.epochs import BY_RPC, AgaveRpc, Chain


class Turns(Chain):
    def __getitem__(self, slot):
        return self.keys[slot // 4 % 4]


async def case(net):
    chain = Turns(net, [Key(f"leader{i}") for i in range(4)])
    heard, false = chain.keys[0], Key("false")
    wrong, right = await AgaveRpc(chain).start(), await AgaveRpc(chain).start()
    wrong.leaders = lambda n: {
        false.text if key == heard.text else key: at for key, at in right.leaders(n).items()
    }
    wrong.is_up = not opt("late", 0)
    right.delay = {"getLeaderSchedule": 0.2}
    light(net)
    urls = [wrong.url, right.url][:: -1 if CONTROL else 1]
    node = Node(net, "node", rpc=urls, slot_ms=400, **BY_RPC)
    await net.start([node])
    await chain.at(5010)
    wrong.is_up = True
    consumer = Consumer(node, "--from-slot", 5020)

    async def feed():
        for slot in (it for it in range(5020, 6000) if chain[it] is heard):
            await chain.at(slot)
            net.send(net.block(slot, sets=1, k=4).sets[0].fragments, [node])

    feeding = asyncio.ensure_future(feed())
    came = await until(lambda: consumer.blocks, opt("wait", 135))
    feeding.cancel()
    net.say(len(consumer.blocks), "of", len(net.signed), "blocks;", *said(node, "an RPC")[-2:])
    return not came


main(case)
