"""A node without the kernel's filter is paused for 1.5 s beside 20,000 junk packets a second.
A flood takes 100,000.

Exit 1 if it reports one in any of the runs. With control=1, it is not paused. With filter=auto,
it has the filter.
"""

import time

from rigs.basics import CONTROL, opt
from rigs.blocks import Block, Key, fragments_of
from rigs.cluster import Node, main
from rigs.commands import said


async def reports_flood(net, node, fragments):
    await net.start([node])
    await node.set_tip(10)
    began = time.time()
    for ms, fragment in enumerate(fragments):
        if ms == 300 and not CONTROL:
            node.pause()
        elif ms == 1800:
            node.resume()
        net.send([fragment] + [bytes(200)] * 20, [node])
        # A sender that made up for a stall of its own at full speed would be a true flood.
        time.sleep(max(0.0004, began + ms / 1000 - time.time()))
    lines = said(node, "a flood of bad packets")
    net.say(lines)
    await node.stop()
    node.wipe()
    return bool(lines)


async def case(net):
    key = Key("leader")
    net.schedule(lambda slot: key)
    net.flags = dict(tip="host", owners=11, log_limit="256MiB", kernel_filter=opt("filter", "off"))
    fragments = fragments_of(Block(key, 10, None, sets=70).sets)
    for run in range(opt("runs", 3)):
        if await reports_flood(net, Node(net, f"n{run}"), fragments):
            return True
    return False


main(case)
