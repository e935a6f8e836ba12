"""A block that a spare takes while its member is down must reach the other members.

A spare may refuse it only without a peer list, and must take it once the member is back.
It must not be ready while it refuses.
what=wipe: the key has no member, since the spare took over and lost its folder.
list=1 uses a peer list.
"""

import signal

from rigs.basics import opt, until, within
from rigs.blocks import flat
from rigs.cluster import Consumer, listing, main
from rigs.commands import Box, gets_role, warnings
from rigs.joining import Epochs


async def case(net):
    old, b, c, spare = (Box(net, name) for name in ("old", "b", "c", "spare"))
    for node in net.nodes:
        listing(net, [(it, 100) for it in (old, b, c)], node.peers)
        if not opt("list", 0):
            node.config |= dict(peers=None, entrypoint=[f"{it.host}:8002" for it in (old, b)])
    old.config["spares"], spare.config["primary"] = [spare.key.text], old.key.text
    Epochs(net, 1000, lambda epoch: {it.key: 100 for it in (old, b, c)})
    await net.start(net.nodes)
    if opt("what", "") == "wipe":
        assert (await spare.take(old.key))[0] == 0 and await gets_role(old, "spare", 20)
        await spare.stop(signal.SIGTERM)
        spare.wipe()
        await (net.start([spare]) if opt("list", 0) else spare.start())
    else:
        await old.stop()

    async def lacks_member():
        return any(it["name"] == "no_member" for it in await warnings(spare))

    await until(lacks_member, 60)
    block = net.block(net.tip(), sets=1, k=32)
    consumer = Consumer(b, "--from-slot", block.slot)
    if not await spare.submit(flat(block), 20):
        net.say("refused")
        if opt("list", 0) or await spare.ready():
            return True
        await (old.take(old.key, "--force") if old.up else old.start())
        await until(lambda: spare.submit(flat(block)), 30)
    has_block = await within(lambda: block.slot in consumer.blocks, 30)
    net.say("taken;", consumer.account([block.slot]))
    return not has_block


main(case)
