"""Without a peer list, a healthy spare is asked for History again and again while epochs turn.

Exit 1 if the calls fail at more than one turn. A busy machine can really cut it off for a moment.
control=1: one long epoch.
"""

import asyncio

from rigs.basics import CONTROL
from rigs.cluster import main
from rigs.joining import Epochs, cluster, member

EPOCH = 10


async def case(net):
    nodes = cluster(net, 3)
    spare = member(net, "s0", nodes[1], primary=nodes[1].key.text)
    nodes[1].flags["spares"] = spare.key.text
    Epochs(net, 1000 if CONTROL else EPOCH, lambda _: {it.key: 100 for it in nodes})
    await net.start(nodes + [spare])
    first, failed_in = net.tip() + 2, set()

    async def lead():
        for slot in range(first, first + 70, 2):
            await net.at(slot)
            node = next(it for it in nodes if it.key is net.leader[slot])
            assert await node.submit(net.block(slot, sets=1, k=4).sets[0].fragments)

    async def ask():
        await net.at(first + 14)
        while net.tip() < first + 66:
            _, lines, error = await spare.command("history", first, first + 6)
            # A spare names the skipped slots between the four blocks.
            if error or [it["event"] for it in lines] != ["block", "gap"] * 3 + ["block"]:
                net.say(error[:150])
                failed_in.add(round(net.tip() / EPOCH))

    await asyncio.gather(lead(), ask(), ask(), ask())
    return len(failed_in) > 1


main(case)
