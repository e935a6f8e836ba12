"""One of three members' machines is off. The other two start together, and the chain runs.
One node's disk stalls for 1.5 s in every 20 s. Needs root.

Exit 1 if that node is not ready after 100 s.    control=1 (no stalls)
"""

import asyncio

from rigs.basics import CONTROL, now, opt, sleep, within
from rigs.chains import chain, leaders
from rigs.cluster import main
from rigs.commands import why_not_ready
from rigs.disks import FreezingDisk


async def case(net):
    net.flags |= dict(owners=1, log_limit="32MiB")
    leaders(net)
    off, other, node = net.members(3)
    net.cut([off], [other, node])
    with FreezingDisk(node, 128) as disk:
        await node.start()
        await other.start()
        began = now()
        chain(net, [node, other])

        async def stalls():
            while not CONTROL:
                await sleep(9)
                disk.hang()
                await sleep(1.5)
                disk.thaw()
                await sleep(9.5)

        async def gets_ready(it):
            is_ready = await within(it.ready, opt("wait", 100))
            net.say(it, f"after {now() - began:.0f} s:", is_ready or await why_not_ready(it))
            return is_ready

        task = asyncio.ensure_future(stalls())
        ready = await asyncio.gather(gets_ready(other), gets_ready(node))
        task.cancel()
        return not all(ready)


main(case)
