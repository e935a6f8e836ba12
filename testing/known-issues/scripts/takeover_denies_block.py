"""A host fetches a block that only another member holds, while its node takes over or is replaced.

Exit 1 if a fetch says `not_found`, as it did in one run of three.
  slow=1.2 (seconds for which the holder is paused)  rounds=1  control=1 (nobody takes over)
"""

import asyncio
import collections

from rigs.basics import CONTROL, opt, sleep, within
from rigs.cluster import main
from rigs.lone_holder import cluster, connect, fetch


async def case(net):
    members, spare, block = await cluster(net, holder=3)
    pair, answers, heir = [spare, members[1]], collections.Counter(), None

    async def keep_fetching(node):
        way = connect(node)
        while True:
            answer = await fetch(way, block)
            answers["heir" if node is heir else "replaced", answer] += 1
            if answer == "NOT_FOUND":
                net.say(node, "denied the block; the heir is", heir)
            await sleep(0.005)

    _tasks = [asyncio.ensure_future(keep_fetching(it)) for it in pair]
    for turn in range(opt("rounds", 1)):
        await sleep(4)
        heir = pair[turn % 2]
        members[3].pause()
        await sleep(0.15)
        assert CONTROL or await within(lambda: heir.set_identity(members[1].key), 20)
        await sleep(opt("slow", 1.2))
        members[3].resume()
    await sleep(4)
    net.say(dict(answers))
    return any(answer == "NOT_FOUND" for _, answer in answers)


main(case)
