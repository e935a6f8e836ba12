"""Two nodes with one member's key start together, neither at the listed address (listed=1: one
is).

Exit 1 if in some try neither says `member` 15 s later. With pause=1 the peers are paused for
0.3 s meanwhile. In the control the second starts 3 s after the first.

Options: members=3 listed=0 tries=8 pause=1
"""

import asyncio

from rigs.basics import CONTROL, opt, sleep, within
from rigs.chains import chain, leaders
from rigs.cluster import Node, main


async def case(net):
    net.flags = dict(window_behind=10, log_limit="64MiB", owners=1)
    first, *peers = net.members(opt("members", 3))
    leaders(net)
    twins = [first if opt("listed", 0) else Node(net, "a", first.key), Node(net, "b", first.key)]
    chain(net, peers)
    for turn in range(opt("tries", 8)):
        await asyncio.gather(*(n.start() for n in peers))
        await sleep(0.5)

        async def begin(n, wait):
            await sleep(wait)
            await n.start()

        async def hold():
            if opt("pause", 0):
                [n.pause() for n in peers]
                await sleep(0.3)
                [n.resume() for n in peers]

        await asyncio.gather(hold(), begin(twins[0], 0), begin(twins[1], 3 * CONTROL))
        await sleep(2)

        async def roles():
            return [await n.role() for n in twins]

        async def settled():
            return sorted(await roles()) == ["member", "spare"]

        is_good = await within(settled, 15)
        net.say(turn, await roles(), "ready:", [await n.ready() for n in twins])
        if not is_good:
            print(*[(n.folder / "log").read_text()[-700:] for n in twins], sep="\n")
            return True
        for n in twins + peers:
            await n.stop()
            n.wipe()


main(case)
