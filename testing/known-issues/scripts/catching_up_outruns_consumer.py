"""A consumer is over half a log behind, and calls all the while as its node restarts beside a quick
peer. It is a race, so it is tried on several nodes. Control: the peer is cut off for 0.7 s.
With `late=3` the consumer first calls 3 s after the start.

Exit 1 if the consumer gets `too_old`.
"""

import signal

from rigs.basics import CONTROL, opt, sleep, until
from rigs.chains import give, leaders
from rigs.cluster import Consumer, main

LATE = opt("late", 0)


async def case(net):
    leaders(net, 5)
    net.flags = dict(window_behind=24, owners=1, log_limit="8MiB")
    everyone = holder, *nodes = net.members(1 + opt("nodes", 6))
    holder.flags = dict(log_limit="256MiB")
    await net.start(everyone)
    slow = [Consumer(node) for node in nodes]
    for node in nodes:
        for i in range(2):
            Consumer(node, name=f"other{i}")
    await sleep(0.5)

    async def blocks(count, to):
        for _ in range(count):
            slot = net.tip() + 1
            await net.at(slot)
            await give(net, net.block(slot, sets=6, k=32), *to)
        await sleep(0.3)

    await blocks(3, everyone)
    for consumer in slow:
        await consumer.stop()
    await blocks(opt("behind", 30), everyone)
    for node, consumer in zip(nodes, slow, strict=True):
        await node.stop(signal.SIGTERM)
        if not LATE:
            await consumer.move(node)
    await blocks(22, [holder])
    for node, consumer in zip(nodes, slow, strict=True):
        if CONTROL:
            net.cut([node], [holder])
        await node.start()
        await sleep(0.7)
        net.heal()
        if LATE:
            await sleep(LATE)
            await consumer.move(node)
        await until(lambda: consumer.exits or net.signed.keys() <= consumer.blocks.keys(), 4)
        net.say(consumer.account(net.signed), [it[3] for it in consumer.exits])
        if consumer.exits:
            return True
        await node.stop()
    return False


main(case)
