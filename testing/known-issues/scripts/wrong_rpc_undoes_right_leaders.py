"""A lone node has the right leaders from its first RPC, and blocks come. Then its second RPC names
a wrong key for one leader whose turns in this epoch are still to come. Exit 1 if the leaders are
replaced, the true leader's blocks are lost, or (forge=1) the wrong key's block is delivered.
control=1: both RPCs stay right.
"""

from rigs.basics import CONTROL, opt, sleep
from rigs.blocks import Block, Key
from rigs.cluster import Consumer, Node, light, main
from rigs.commands import said, warnings
from rigs.epochs import BY_RPC, AgaveRpc, Chain


async def case(net):
    keys, small, false = [Key(f"leader{i}") for i in range(4)], Key("small"), Key("false")

    class Turns(Chain):
        def __getitem__(self, slot):
            return small if slot >= 5120 and slot // 4 % 5 == 0 else keys[slot // 4 % 4]

    chain = Turns(net, keys + [small])
    first, second = await AgaveRpc(chain).start(), await AgaveRpc(chain).start()
    light(net)
    node = Node(net, "node", rpc=[first.url, second.url], slot_ms=400, **BY_RPC)
    await net.start([node])
    await sleep(2)
    consumer = Consumer(node)
    chain.feed([node])
    await sleep(6)
    if not CONTROL:
        second.leaders = lambda n: {
            false.text if k == small.text else k: v for k, v in first.leaders(n).items()
        }
    await chain.at(5118)
    forged = Block(false, 5120, net.head, sets=1, k=4)
    net.send(forged.sets[0].fragments * opt("forge", 0), [node])
    await chain.at(5200)
    wanted = range(5100, 5195)
    took = consumer.blocks.get(5120, {}).get("id") == forged.id
    net.say(consumer.account(wanted), "; gave the wrong key's block:", took)
    net.say(
        "corrections:",
        len(said(node, "an RPC corrected")),
        "warnings:",
        [it["name"] for it in await warnings(node)],
    )
    # Which RPC is in force at a turn is a race, but any replacement here is a wrong one.
    return took or set(wanted) - set(consumer.blocks) or said(node, "an RPC corrected")


main(case)
