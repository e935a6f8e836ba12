"""The members of a young chain restart with a clock that puts their tip below its first block.

Exit 1 if MayLead then offers a turn with no parent.
  control=1 (the clock stays)
"""

import asyncio

from rigs.basics import CONTROL, until
from rigs.blocks import flat
from rigs.chains import TINY
from rigs.cluster import Consumer, Net, light, main
from rigs.turns import Turn, may_lead

BEHIND_MS = 300_000


async def case(net: Net) -> bool:
    light(net)
    node, *_ = nodes = net.members(3)
    net.schedule(lambda _: node.key)
    await net.start(nodes)
    tails, slot = [Consumer(it) for it in nodes], net.tip()
    assert await node.submit(flat(net.block(slot, **TINY)), 30)
    await until(lambda: all(slot in it.blocks for it in tails), 30)
    await asyncio.gather(*(it.stop() for it in [*tails, *nodes]))
    net.flags["genesis_unix_ms"] = net.genesis_ms + (0 if CONTROL else BEHIND_MS)
    await net.start(nodes)
    turn = await may_lead(node, node.key, 0, 5000)
    net.say(f"the chain's first block is in slot {slot}, and the node says: {turn}")
    return isinstance(turn, Turn) and turn.parent is None


main(case)
