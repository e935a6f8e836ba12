"""Four members take their tips from their hosts. The chain halts after 5 s, and each host goes on
setting the true tip.

Exit 1 if `status` warns of the tip or the clock in the next 16 s. control=1 has no halt.
"""

import asyncio
import json
import re

from rigs.basics import CONTROL, FIRST, SLOT_S, sleep, until
from rigs.chains import host
from rigs.cluster import User, main
from rigs.commands import warnings

LAST = FIRST + 12


async def case(net):
    net.flags = dict(tip="host", log_limit="64MiB", owners=1)
    *leaders, node = nodes = net.members(4)
    net.schedule(lambda slot: leaders[slot // 4 % 3].key)
    net.slot = FIRST
    host(net, nodes)
    await net.start(nodes)
    tail = User(node, "--from-slot", FIRST)

    async def lead():
        while net.slot <= LAST or CONTROL:
            block = net.block(net.slot, sets=1)
            assert await leaders[net.slot // 4 % 3].submit(block.sets[0].fragments)
            await sleep(SLOT_S)
            net.slot += 1

    async def blames_after(seconds):
        await sleep(seconds)
        said = [json.dumps(it).replace("_", " ") for it in await warnings(node)]
        return [it for it in said if re.search(r"\b(tip|clock)\b", it)]

    asyncio.ensure_future(lead())
    await until(lambda: LAST in tail.blocks, 15)
    blames = [it for it in await asyncio.gather(*map(blames_after, range(16))) if it]
    net.say(f"the host sets {net.slot}, and {len(blames)} of 16 looks blame it", *blames[-1:])
    return blames


main(case)
