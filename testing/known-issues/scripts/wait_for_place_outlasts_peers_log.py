"""Two members have logs that hold about 28 s of the chain, or three windows. On one, a subscription
comes and goes every second, so places lie all over its log. It misses 12 blocks, and starts again.
Live blocks trim each place before its 30 s are over.

Exit 1 if a subscriber that kept up does not get every missed block. The control has no others.
missed=30 is a whole, longer window. Exit 1 also if the node then serves before it has caught up.
"""

import signal

from rigs.api import Stock
from rigs.basics import CONTROL, now, opt, sleep, until, within
from rigs.chains import chain, leaders
from rigs.cluster import Consumer, main


async def case(net):
    leaders(net)
    net.flags = dict(window_behind=opt("missed", 24), owners=1, log_limit="16MiB")
    node, _ = nodes = net.members(2)
    await net.start(nodes)
    chain(net, nodes, sets=6, k=32)
    user = Consumer(node)
    while len(net.signed) < 70:
        if not CONTROL:
            visitor = Stock(node, "live")
            await until(lambda visitor=visitor: visitor.cursor, 30)
            visitor.close()
        await sleep(1)
    await node.stop(signal.SIGTERM)
    missed = range(net.tip() + 1, net.tip() + 1 + opt("missed", 12))
    await net.at(missed.stop)
    if opt("missed", 0):
        net.throttle([node], "30mbit")
    await node.start()
    if opt("missed", 0):
        await until(lambda: max(user.blocks) >= missed.start, 45)
        if not await node.ready():
            net.say(f"it serves after {now() - node.started:.0f} s, but is not ready")
            return True
    has_all = await within(lambda: all(slot in user.blocks for slot in missed), 45)
    net.say(f"after {now() - node.started:.0f} s", user.account(missed))
    return not has_all


main(case)
