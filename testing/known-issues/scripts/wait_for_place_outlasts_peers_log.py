"""Two members have logs that hold about 28 s of the chain, or three windows. On one, a subscription
comes and goes every second, so places lie all over its log. It misses 12 blocks, and starts again.
Live blocks trim each place before its 30 s are over.

Exit 1 if a subscriber that kept up does not get every missed block. The control has no others.
"""

import signal

from rigs.api import Stock
from rigs.basics import CONTROL, now, sleep, until
from rigs.chains import chain, leaders
from rigs.cluster import Consumer, main


async def case(net):
    leaders(net)
    net.flags = dict(window_behind=24, owners=1, log_limit="16MiB")
    node, _ = nodes = net.members(2)
    await net.start(nodes)
    chain(net, nodes, sets=6, k=32)
    user = Consumer(node)
    while len(net.signed) < 70:
        if not CONTROL:
            visitor = Stock(node, "live")
            assert await until(lambda visitor=visitor: visitor.cursor, 30)
            visitor.close()
        await sleep(1)
    await node.stop(signal.SIGTERM)
    missed = range(net.tip() + 1, net.tip() + 13)
    await net.at(missed.stop)
    await node.start()
    has_all = await until(lambda: all(slot in user.blocks for slot in missed), 45)
    net.say(f"after {now() - node.started:.0f} s", user.account(missed))
    return not has_all


main(case)
