"""A node on a sound `--rpc` hears a turn only every 160 slots, as when one validator in 40 runs
Keelway. Exit 1 if it says that the RPC has trouble, or loses a block. control=1: every 80 slots.
"""

from rigs.basics import CONTROL
from rigs.blocks import Key
from rigs.cluster import Consumer, Node, light, main
from rigs.commands import said, warnings
from rigs.epochs import BY_RPC, AgaveRpc, Chain


async def case(net):
    keys = [Key(f"leader{i}") for i in range(200)]

    class Turns(Chain):
        def __getitem__(self, slot):
            return keys[slot // 4 % len(keys)]

    chain = Turns(net, keys, epoch=4000, first=5090)
    rpc = await AgaveRpc(chain).start()
    light(net)
    node = Node(net, "node", rpc=rpc.url, slot_ms=400, **BY_RPC)
    await net.start([node])
    consumer, given, warned = Consumer(node), [], []
    for slot in range(5119, 5120 + 345):
        await chain.at(slot)
        block = net.block(slot, sets=1, k=2)
        if slot % (80 if CONTROL else 160) < 4:
            net.send(block.sets[0].fragments, [node])
            given.append(slot)
        if slot % 160 == 13:
            warned += [it["detail"] for it in await warnings(node) if "rpc" in it["name"]]
    net.say(consumer.account(given), warned, *said(node, "an RPC has trouble"))
    return said(node, "an RPC has trouble") or set(given) - set(consumer.blocks)


main(case)
