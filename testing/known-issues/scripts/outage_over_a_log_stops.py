"""A member with a log of 4 MiB is down for 60 slots, whose blocks come to 13 MB. Its peers keep
them all, and its consumer reads at once.

Exit 1 if the consumer lacks some of them 75 s after the restart. control=1 has a log of 64 MiB.
"""

import signal

from rigs.basics import opt, sleep, within
from rigs.chains import chain, leaders
from rigs.cluster import User, main


async def case(net):
    net.flags = dict(log_limit="64MiB", window_behind=10, owners=1)
    node, *others = nodes = net.members(4)
    node.flags["log_limit"] = "64MiB" if opt("control", 0) else "4MiB"
    leaders(net)
    await net.start(nodes)
    tail = User(node)
    live = chain(net, nodes)
    await sleep(3)
    await node.stop(signal.SIGTERM)
    live.cancel()
    before = set(net.signed)
    live = chain(net, others, sets=13)
    await sleep(24)
    live.cancel()
    missed = set(net.signed) - before
    chain(net, nodes)
    await sleep(5)
    await net.start([node])
    is_whole = await within(lambda: missed <= set(tail.blocks), 75)
    net.say(tail.account(missed), tail.exits)
    return not is_whole


main(case)
