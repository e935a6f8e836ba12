"""A subscriber leaves far behind and never comes back. Its node restarts, and the blocks of the
window would trim its place. The control has no subscriber.

Exit 1 if the node is not ready within 25 s.
"""

import signal

from rigs.basics import CONTROL, sleep, until, within
from rigs.chains import give, leaders
from rigs.cluster import Consumer, main


async def case(net):
    leaders(net, 5)
    net.flags = dict(window_behind=24, owners=1, log_limit="8MiB")
    everyone = holder, node = net.members(2)
    holder.flags = dict(log_limit="256MiB")
    await net.start(everyone)

    async def blocks(count, to):
        for _ in range(count):
            await net.at(slot := net.tip() + 1)
            await give(net, net.block(slot, sets=6, k=32), *to)
        await sleep(0.3)

    consumer = None if CONTROL else Consumer(node)
    await blocks(3, everyone)
    if consumer:
        await until(lambda: len(consumer.blocks) == 3, 10)
        await consumer.stop()
    await blocks(25, everyone)
    await node.stop(signal.SIGTERM)
    await blocks(22, [holder])
    await node.start()
    return not await within(node.ready, 25)


main(case)
