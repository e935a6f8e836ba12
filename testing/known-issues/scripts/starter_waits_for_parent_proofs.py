"""Three members of 0.7.0 follow an honest Alpenglow chain whose blocks chain to their parents'
Alpenglow ids, and so log `parent_root` proofs. A fourth starts under Solana's rules.

Exit 1 if it does not become ready. With control=1, blocks chain to their parents' roots.
"""

import asyncio

from rigs.alpenglow import lead
from rigs.basics import CONTROL, until, within
from rigs.builds import release
from rigs.chains import leaders
from rigs.cluster import main
from rigs.commands import why_not_ready


async def case(net):
    net.flags = dict(owners=1, log_limit="64MiB")
    leaders(net)
    node, *peers = nodes = net.members(4)
    for peer in peers:
        await peer.start(release("0.7.0"))
    for peer in peers:
        await until(peer.ready, 60)
    blocks = []
    leading = asyncio.ensure_future(lead(net, nodes, blocks, chains_id=not CONTROL, behind=90))
    await until(lambda: len(blocks) >= 100, 60)
    assert await node.start(rules="solana")
    is_ready = await within(node.ready, 20)
    assert not leading.done()
    net.say(await why_not_ready(node))
    return not is_ready


main(case)
