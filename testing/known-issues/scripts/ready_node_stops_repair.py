"""A subscriber has left for good. Its node restarts and is ready at once. New blocks then reach
the node only by repair, as when its UDP is lost or it has no stake in this epoch.

Exit 1 if a follower lacks one of them 25 s after the start. The control has no such subscriber.
"""

import signal

from rigs.basics import CONTROL, now, until, within
from rigs.chains import give, leaders
from rigs.cluster import Consumer, main
from rigs.readers import Reader


async def case(net):
    leaders(net, 5)
    net.flags = dict(owners=1, log_limit="8MiB")
    everyone = holder, node = net.members(2)
    holder.flags = dict(log_limit="256MiB")
    await net.start(everyone)
    follower = Reader(node, "follow", "--from-slot", net.tip())

    async def blocks(count, to):
        for _ in range(count):
            await net.at(slot := net.tip() + 1)
            await give(net, net.block(slot, sets=6, k=32), *to)

    gone = None if CONTROL else Consumer(node)
    await blocks(3, everyone)
    if gone:
        await until(lambda: len(gone.blocks) == 3, 10)
        await gone.stop()
    await blocks(25, everyone)
    await until(lambda: follower.has(net.head), 10)
    await node.stop(signal.SIGTERM)
    await net.start([node])
    net.rules("lost", net.way([holder], [node]) + " meta l4proto udp drop")
    await blocks(12, [holder])
    new = list(net.signed.values())[-12:]
    return not await within(lambda: all(map(follower.has, new)), node.started + 25 - now())


main(case)
