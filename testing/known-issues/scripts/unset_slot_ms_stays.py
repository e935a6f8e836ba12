"""An observer starts with a wrong `slot-ms = 800`. Of its two upstreams, which have 400 ms, the
first is down. The operator takes the setting out and reloads.

Exit 1 if the reload succeeds, names no restart, and their length does not come.
control=1 restarts in place of the reload. With first=1 the first upstream runs.
ms=N gives the upstreams another length.
"""

import signal

from rigs.basics import CONTROL, opt, within
from rigs.chains import leaders
from rigs.cluster import main
from rigs.commands import Box, report
from rigs.epochs import BY_RPC, SMALL
from rigs.observers import feed, keyed, lone_upstream


async def case(net):
    leaders(net)
    theirs = opt("ms", 400)
    both = [lone_upstream(net, name, slot_ms=theirs, **SMALL) for name in "ab"]
    running = both if opt("first", 0) else both[1:]
    node = Box(net, "o", peers=None, upstream=[*map(keyed, both)], slot_ms=800, **BY_RPC, **SMALL)
    await net.start(running)
    await net.start([node])
    feed(net, running, sets=1, k=2)
    node.config["slot_ms"] = None
    if CONTROL:
        await node.stop(signal.SIGTERM)
        await net.start([node])
    else:
        code, out, error = await node.reload()
        net.say("the reload exits", code, out.strip(), error.strip())
        if code or "slot-ms" in out + error:
            return False

    async def length():
        return (await report(node))["window"]["slot_ms"]

    async def is_right():
        return await length() == theirs

    is_faulty = not await within(is_right, 20)
    net.say("slots last", await length(), "ms, and should last", theirs)
    return is_faulty


main(case)
