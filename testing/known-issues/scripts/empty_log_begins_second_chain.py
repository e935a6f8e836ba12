"""A member loses its disk on a chain whose last blocks have left the window.

Exit 1 if MayLead then offers any other parent than the newest block of the slot's seat.
  restart=1 (the others restart too)    control=1 (it keeps its disk)
"""

import asyncio

from rigs.basics import CONTROL, opt, until
from rigs.blocks import flat
from rigs.chains import TINY
from rigs.cluster import Consumer, Net, light, main
from rigs.turns import next_turn

SEATS = 2
WINDOW_ROUNDS = 8


async def case(net: Net) -> bool:
    light(net)
    net.flags |= dict(window_behind=WINDOW_ROUNDS, proposers=SEATS)
    nodes = net.members(4)
    node = nodes[0]
    net.schedule(lambda slot: nodes[slot % SEATS].key)
    await net.start(nodes)
    tails = [Consumer(it) for it in nodes]
    # The other seat's block is the newer one.
    own = (await next_turn(node, node.key)).slot
    blocks = [net.block(slot, **TINY) for slot in (own, own + 1)]
    for leader, block in zip(nodes, blocks, strict=False):
        assert await leader.submit(flat(block), 30)
    await until(lambda: all({own, own + 1} <= set(it.blocks) for it in tails), 30)
    await next_turn(node, node.key, own + SEATS * (WINDOW_ROUNDS + 4))
    restarted = nodes if opt("restart", 0) else [node]
    await asyncio.gather(*(it.stop() for it in [*tails, *restarted]))
    if not CONTROL:
        node.wipe()
    await net.start(restarted)
    turn = await next_turn(node, node.key)
    net.say(f"the seat's newest block is in slot {own}, and the node offers {turn}")
    return turn.parent != own


main(case)
