"""An observer has the right `slot-ms = 200`, as have its two upstreams, of which the first is down.
The operator takes the needless setting out, and reloads (or restart=1).
Exit 1 if slots no longer last 200 ms.     control=1: the first upstream runs.
"""

import signal

from rigs.basics import CONTROL, opt, within
from rigs.chains import leaders
from rigs.cluster import main
from rigs.commands import Box, report, warnings
from rigs.epochs import BY_RPC, SMALL
from rigs.observers import feed, keyed, lone_upstream


async def case(net):
    leaders(net)
    both = [lone_upstream(net, name, slot_ms=200, **SMALL) for name in "ab"]
    running = both if CONTROL else both[1:]
    node = Box(net, "o", peers=None, upstream=[*map(keyed, both)], slot_ms=200, **BY_RPC, **SMALL)
    await net.start(running)
    await net.start([node])
    feed(net, running, sets=1, k=2)

    async def is_wrong():
        return (await report(node))["window"]["slot_ms"] != 200

    async def is_right():
        return not await is_wrong()

    async def tell():
        names = [it["name"] for it in await warnings(node)]
        net.say("slots last", (await report(node))["window"]["slot_ms"], "ms", names)

    assert not await within(is_wrong, 4)
    await tell()
    node.config["slot_ms"] = None
    if opt("restart", 0):
        await node.stop(signal.SIGTERM)
        await net.start([node])
    else:
        net.say("the reload gives", await node.reload())
    await within(is_wrong, 2)
    holds = await within(is_right, 12)
    await tell()
    return not holds


main(case)
