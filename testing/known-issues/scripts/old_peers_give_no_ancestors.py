"""Two members of 0.7.0, which know no Alpenglow id, hold an honest Alpenglow chain. A third starts
under Solana's rules, and its follower asks for blocks from before its window.

Exit 1 if the follower lacks any. With control=1, the peers run this build.
"""

import asyncio

from rigs.alpenglow import lead
from rigs.basics import CONTROL, until, within
from rigs.builds import release
from rigs.chains import leaders
from rigs.cluster import main
from rigs.readers import Reader


async def case(net):
    net.flags = dict(owners=1, log_limit="64MiB", window_behind=10)
    leaders(net)
    node, *peers = nodes = net.members(3)
    for peer in peers:
        await (peer.start(rules="solana") if CONTROL else peer.start(release("0.7.0")))
    for peer in peers:
        await until(peer.ready, 60)
    blocks = []
    leading = asyncio.ensure_future(lead(net, nodes, blocks))
    await until(lambda: len(blocks) >= 20, 60)
    owed = list(blocks)
    assert await node.start(rules="solana")
    await until(node.ready, 60)
    follower = Reader(node, "follow", "--from-slot", owed[0].slot)

    def lacking():
        return [it.slot for it in owed if not follower.of(it.slot, "block")]

    await within(lambda: not lacking(), 40)
    assert not leading.done()
    net.say(f"the follower lacks {lacking()}")
    return bool(lacking())


main(case)
