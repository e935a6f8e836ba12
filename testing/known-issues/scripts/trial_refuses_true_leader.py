"""The first RPC gives the right leaders and goes down. The second names a false key for every slot,
and its leaders are tried. Then eight true blocks come.

Exit 1 if one is refused or lost (RP5), or if a block of the false key is taken after them.
  by=udp|submit    restart=1 kills the node during the trial    forged=N packets come first
  first=false      the false key signs first, and its leaders must then stay (RP8)
"""

from rigs.basics import opt, until
from rigs.blocks import Block, Key, flat
from rigs.cluster import Consumer, Node, light, main
from rigs.commands import said
from rigs.epochs import BY_RPC, AgaveRpc, LateLeader, stored
from rigs.outcomes import settle


async def case(net):
    chain = LateLeader(net)
    first, second = await AgaveRpc(chain).start(), await AgaveRpc(chain).start()
    second.is_up, second.leaders = False, lambda n: {chain.false.text: list(range(chain.epoch))}
    light(net)
    node = Node(net, "node", rpc=[first.url, second.url], slot_ms=400, **BY_RPC)
    await net.start([node])
    assert await until(lambda: 6000 in stored(node), 30)
    first.is_up, second.is_up = False, True
    assert await until(lambda: said(node, "leaders are tried"), 60)
    if opt("restart", 0):
        await node.stop()
        await net.start([node])

    def block(slot, is_false):
        return Block(chain.false if is_false else chain[slot], slot, None, sets=2, k=4)

    start, is_false = chain.tip(), opt("first", "true") == "false"
    consumer = Consumer(node, "--from-slot", start)
    await settle(node, flat(Block(Key("forger"), start, None))[:1] * opt("forged", 1))
    for slot in range(start, start + 10):
        await chain.at(slot)
        fragments = flat(block(slot, is_false != (slot == start + 8)))
        if opt("by", "udp") == "submit":
            await node.submit(fragments)
        else:
            await settle(node, fragments)
    wanted = {*range(start, start + 8), start + 9}
    await until(lambda: wanted <= set(consumer.blocks), 20)
    net.say(consumer.account(wanted), *said(node, "an RPC's")[-2:])
    return wanted != set(consumer.blocks)


main(case)
