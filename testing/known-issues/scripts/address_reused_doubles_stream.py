"""Of five honest members, one stops for good, and another then moves to the address that has
become free.
Exit 1 if, 20 s later, the member that moved gets over 1.5 times as many packets as another. In
the control it moves to an unused address.
"""

import asyncio
import signal

from rigs.basics import CONTROL, sleep
from rigs.cluster import main
from rigs.commands import gets_role, report
from rigs.joining import Epochs, cluster


async def case(net):
    *leaders, gone, mover = nodes = cluster(net, 5)
    stakes = {n.key: 10 for n in nodes}
    Epochs(net, 1000, lambda _: stakes, lambda slot: leaders[slot // 8 % 2].key)
    await net.start(nodes)
    await gone.stop(signal.SIGTERM)
    await mover.stop(signal.SIGTERM)
    mover.host = net.new_address() if CONTROL else gone.host
    await net.start([mover])
    assert await gets_role(mover, "member", 10)
    net.lead(leaders, sets=4)
    await sleep(20)

    def look():
        return asyncio.gather(report(mover), report(leaders[2]))

    before = await look()
    await sleep(8)
    after = await look()
    mine, theirs = (
        sum(b["outcomes"].values()) - sum(a["outcomes"].values())
        for a, b in zip(before, after, strict=False)
    )
    net.say(f"packets: {mine}, and {theirs} at another member")
    return mine > 1.5 * theirs


main(case)
