"""A member under Solana's rules asks for a block by an id that no set has, as an Alpenglow id is.
Its only peer runs 0.7.0, which knows no such ids, and holds a block of that slot.

Exit 1 if the member says that nobody has the block. With control=1, the peer runs this build and
knows that it is another block, so the member must say that.
"""

from rigs.basics import CONTROL, within
from rigs.builds import release
from rigs.chains import leaders, send_next
from rigs.cluster import main


async def case(net):
    net.flags = dict(owners=1, log_limit="64MiB")
    leaders(net)
    node, peer = nodes = net.members(2)
    await peer.start(None if CONTROL else release("0.7.0"))
    await node.start(rules="solana")
    assert await within(node.ready, 30) and await within(peer.ready, 30)
    await send_next(net, nodes, 1, sets=1, k=4)
    code, _, error = await node.command("fetch", net.head.slot, "11" * 32)
    net.say(error)
    assert code == 1 and "no block" in error
    return ("may have it" in error) == bool(CONTROL)


main(case)
