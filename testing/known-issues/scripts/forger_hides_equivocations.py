"""A lone node has 20 whole blocks, which then leave its window. One fragment of a second version of
each comes, while a forger sends a few thousand fragments of old slots a second.

Exit 1 if an equivocation is not reported. With control=1, there is no forger.
"""

import asyncio
import random

from rigs.basics import CONTROL, FIRST, sleep, until, within
from rigs.blocks import Block, Key, flat
from rigs.chains import host, leaders
from rigs.cluster import Consumer, Node, main

SLOTS = range(FIRST - 20, FIRST)


async def forge(net, node):
    old = range(FIRST - 140, FIRST - 40)
    models = [flat(Block(Key("forger"), slot, None, sets=1))[0] for slot in old]
    while True:
        chosen = random.choices(models, k=10)
        net.send([it[:32] + random.randbytes(8) + it[40:] for it in chosen], [node])
        await sleep(0.002)


async def case(net):
    [key], net.slot = leaders(net, 1), FIRST
    node = Node(net, "n", tip="host", log_limit="256MiB")
    assert await node.start()
    host(net, [node])
    await until(node.ready, 20)
    user = Consumer(node, "--from-slot", SLOTS[0])
    for slot in SLOTS:
        assert await node.submit(flat(Block(key, slot, None, sets=1)))
    await until(lambda: set(SLOTS) <= set(user.blocks), 20)

    net.slot += 200
    await sleep(1)
    forger = asyncio.ensure_future(sleep(0) if CONTROL else forge(net, node))
    await sleep(1)
    for slot in SLOTS:
        net.send(flat(Block(key, slot, None, sets=1))[:1], [node])
        await sleep(0.2)
    forger.cancel()

    def untold():
        return set(SLOTS) - {it["slot"] for it in user.events if it["event"] == "conflict"}

    await within(lambda: not untold(), 5)
    net.say(f"{len(untold())} of {len(SLOTS)} equivocations were not reported")
    return untold()


main(case)
