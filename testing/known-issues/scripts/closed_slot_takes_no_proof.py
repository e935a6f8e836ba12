"""A power cut tears a member's set, and a fragment of another version then stops that slot. The
member gets the block from its peers.
While it is down for 2 s, the peers find the equivocation.

  control=1   no set is torn, and no such fragment comes

Exit 1 unless the member reports the conflict within 8 s of saying that it has caught up.
"""

import asyncio
import signal

from rigs.basics import CONTROL, sleep, until, within
from rigs.blocks import Block, flat
from rigs.chains import leaders, send_next
from rigs.cluster import main
from rigs.readers import Reader
from rigs.torn_sets import tear


async def case(net):
    leaders(net, 4)
    net.flags |= dict(log_limit="64MiB", window_behind=60)
    nodes = net.members(3)
    node, *peers = nodes
    await net.start(nodes)
    await send_next(net, nodes, 2)
    parent = net.head
    block = net.block(slot := net.tip() + 2)
    other = Block(net.leader[slot], slot, parent)
    await net.at(slot)
    net.cut([node], peers)
    net.send(flat(block), peers)
    if not CONTROL:
        await tear(node, other.sets[2])
        await node.start()
        net.send(block.sets[2].fragments[:1], [node])
    await sleep(1)
    await node.stop()
    net.heal()
    await net.start([node])
    chain = asyncio.ensure_future(send_next(net, nodes, 200))
    mine, theirs = (Reader(one, "tail", "--from-slot", slot) for one in nodes[:2])
    assert await within(lambda: mine.has(block) or mine.of(slot, "conflict"), 10), mine.story(slot)
    await node.stop(signal.SIGTERM)
    net.send(flat(other), peers)
    await until(lambda: theirs.of(slot, "conflict"), 5)
    await sleep(2)
    await net.start([node])
    assert net.tip() < slot + 35
    is_told = await within(lambda: mine.of(slot, "conflict"), 8)
    chain.cancel()
    net.say("the member's", mine.story(slot))
    net.say("a peer's", theirs.story(slot))
    return not is_told


main(case)
