"""A consumer has had every block of a long chain on which one turn in five is skipped. It then
moves to another member, which has the same blocks.

Exit 1 if that member tells it again of over 100 of them. control=1 skips no turn.
"""

import asyncio

from rigs.basics import CONTROL, FIRST, sleep, until
from rigs.blocks import Key
from rigs.chains import send
from rigs.cluster import Consumer, main

TURN = 4


async def case(net):
    net.flags = dict(tip="host", log_limit="256MiB", owners=1)
    first, second = nodes = net.members(2)
    keys = [Key(f"leader{n}") for n in range(4)]
    net.schedule(lambda slot: keys[slot // TURN % len(keys)])
    for node in nodes:
        await node.start()
        await node.set_tip(FIRST)
    for node in nodes:
        await until(node.ready, 30)
    tail = Consumer(first, "--from-slot", FIRST)

    async def lead(start, end):
        for turn in range(start, end, TURN):
            await asyncio.gather(*(node.set_tip(turn) for node in nodes))
            if CONTROL or turn // TURN % 5 != 3:
                for slot in range(turn, turn + TURN):
                    send(net, net.block(slot, sets=1, k=1), nodes)
            await sleep(0.01)
        await until(lambda: set(net.signed) <= set(tail.blocks), 30)

    await lead(FIRST, FIRST + 2600)
    had, seen = set(tail.blocks), len(tail.events)
    await tail.move(second)
    await lead(FIRST + 2600, FIRST + 2620)
    again = [event for event in tail.events[seen:] if event.get("slot") in had]
    net.say(f"it had {len(had)} blocks, and is told again of {len(again)}")
    return len(again) > 100


main(case)
