"""A member is down for 60 slots, whose blocks come to 4 MB. Its peers keep them all, and its
consumer reads at once.

Exit 1 if the consumer lacks some of them 45 s after the restart. control=1 has a log of 64 MiB.

Options: log=4MiB
"""

import signal

from rigs.basics import opt, sleep, within
from rigs.chains import chain, leaders
from rigs.cluster import User, main


async def case(net):
    net.flags = dict(log_limit="64MiB", window_behind=10, owners=1)
    node, *others = nodes = net.members(4)
    node.flags["log_limit"] = "64MiB" if opt("control", 0) else opt("log", "4MiB")
    leaders(net)
    await net.start(nodes)
    tail = User(node)
    live = chain(net, nodes)
    await sleep(3)
    await node.stop(signal.SIGTERM)
    live.cancel()
    before = set(net.signed)
    live = chain(net, others, sets=4)
    await sleep(24)
    live.cancel()
    missed = set(net.signed) - before
    chain(net, nodes)
    await sleep(5)
    await net.start([node])
    is_whole = await within(lambda: missed <= set(tail.blocks), 45)
    net.say(tail.account(missed), tail.exits)
    if not is_whole:
        await node.stop(signal.SIGTERM)
        await net.start([node])
        await sleep(15)
        net.say("after a second restart:", tail.account(missed))
    return not is_whole


main(case)
