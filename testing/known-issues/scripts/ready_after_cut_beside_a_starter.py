"""Two of five members start together, and lack the window. One of them catches up over a slow
link, and is cut off from everybody for 42 s. The other catches up meanwhile.

Exit 1 if the first then says ready while it lacks a quarter of the window, which all four
peers hold. control=1: the other has caught up before the first starts.
"""

from rigs.basics import CONTROL, until, within
from rigs.chains import leaders, send_next
from rigs.cluster import main
from rigs.commands import report, why_not_ready


async def case(net):
    net.flags |= dict(owners=1, log_limit="64MiB", window_behind=400)
    leaders(net)
    *holders, starter, node = net.members(5)
    await net.start(net.nodes)
    await node.stop()
    await starter.stop()
    await send_next(net, holders, 24, sets=12, k=16)

    async def blocks():
        return (await report(node))["blocks"]

    if CONTROL:
        await net.start([starter])
    net.throttle([node, starter], "4mbit")
    if not CONTROL:
        await starter.start()
    await node.start()
    await until(blocks, 60)
    net.say("before the cut:", await why_not_ready(node))
    net.cut([node], holders + [starter])
    net.throttle([node], "4mbit")
    await within(node.ready, 42)
    net.say("in the cut:", await why_not_ready(node))
    await until(starter.ready, 60)
    net.heal()
    await until(node.ready, 60)
    net.say("ready with", held := await blocks(), "of 24 blocks")
    return held < 18


main(case)
