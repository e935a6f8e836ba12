"""A schedule file named the wrong leader for the chain's last block, which has left the window.
The file is corrected, and the nodes restart.

Exit 1 unless the true leader is then offered the block before it as the parent.
  wipe=1 (that leader has lost its disk)    control=1 (the correction begins after the block)
"""

import asyncio

from rigs.basics import CONTROL, opt, until
from rigs.blocks import flat
from rigs.chains import TINY
from rigs.cluster import Consumer, Net, light, main
from rigs.turns import next_turn

WINDOW = 8


async def case(net: Net) -> bool:
    light(net)
    net.flags |= dict(window_behind=WINDOW)
    first, second, *_ = nodes = net.members(3)
    net.schedule(lambda _: first.key)
    await net.start(nodes)
    tails, slot = [Consumer(it) for it in nodes], net.tip()
    for block in net.block(slot, **TINY), net.block(slot + 1, **TINY):
        assert await first.submit(flat(block), 30)
    await until(lambda: all({slot, slot + 1} <= set(it.blocks) for it in tails), 30)
    await net.at(slot + WINDOW + 6)
    await asyncio.gather(*(it.stop() for it in [*tails, *nodes]))
    newest = slot + CONTROL
    net.schedule(lambda it: first.key if it <= newest else second.key)
    if opt("wipe", 0):
        second.wipe()
    await net.start(nodes)
    turn = await next_turn(second, second.key)
    net.say(f"the newest true block is in slot {newest}, and the node offers {turn}")
    return turn.parent != newest


main(case)
