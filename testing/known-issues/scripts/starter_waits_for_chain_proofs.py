"""Two members follow Solana's rules, and a third runs 0.7.0. Leaders sign blocks with a broken
chain, which the third abandons. Then one of the two restarts.

Exit 1 if it does not become ready. With control=1, no chain is broken.
"""

import asyncio

from rigs.basics import CONTROL, within
from rigs.blocks import Block, fragments_of
from rigs.builds import release
from rigs.chains import leaders
from rigs.cluster import main
from rigs.commands import why_not_ready


async def lead(net, nodes):
    for slot in range(net.tip() + 1, 4000):
        await net.at(slot)
        block, other = (Block(net.leader[slot], slot, None, sets=2, k=4) for _ in range(2))
        net.send(fragments_of([(block if CONTROL else other).sets[0], block.sets[1]]), nodes)


async def case(net):
    net.flags = dict(owners=1, log_limit="64MiB", rules="solana")
    leaders(net)
    node, peer, old = nodes = net.members(3)
    await old.start(release("0.7.0"), rules=None)
    await net.start([node, peer])
    leading = asyncio.ensure_future(lead(net, nodes))
    await net.at(net.tip() + 6)
    await node.stop()
    await net.at(net.tip() + 2)
    assert await node.start()
    is_ready = await within(node.ready, 20)
    assert not leading.done()
    net.say(await why_not_ready(node))
    return not is_ready


main(case)
