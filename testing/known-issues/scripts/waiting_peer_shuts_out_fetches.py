"""One of four members has just started, and has no tip. A block is lost for good, and five fills of
another member go on asking for it. Control: the first member is down.
With `large=1` the lost block's child, which each History call keeps meanwhile, is on the disk.
With `small=1` the member has nearly the least `memory-limit` that it accepts.

Exit 1 if `keelway fetch` of a block in that member's own log gets `busy`.
"""

import asyncio

from rigs.basics import CONTROL, now, opt, sleep, until
from rigs.chains import leaders, send
from rigs.cluster import Consumer, main

LARGE = opt("large", 0)


async def case(net):
    leaders(net)
    net.flags = dict(window_behind=10, log_limit="32MiB", owners=1)
    *nodes, unready = net.members(4)
    if opt("small", 0):
        nodes[1].flags = dict(memory_limit="192MiB")
    if not CONTROL:
        await unready.start(tip="host")
    await net.start(nodes)
    node, first = nodes[1], net.tip() + 1

    async def chain():
        for slot in range(first, first + 200):
            await net.at(slot)
            sets, k = (8, 32) if LARGE and slot == first + 4 else (1, 4)
            send(net, net.block(slot, sets=sets, k=k), [] if slot == first + 3 else nodes)

    net.chain = asyncio.ensure_future(chain())
    fills = [Consumer(node, "--from-slot", first, fill=True, name=f"f{i}") for i in range(5)]
    await until(lambda: all(it.gaps() for it in fills), 30)
    end = now() + 20
    while now() < end:
        code, _, error = await node.command("fetch", first, net.signed[first].id)
        if code:
            net.say(error)
            return True
        await sleep(1)
    return False


main(case)
