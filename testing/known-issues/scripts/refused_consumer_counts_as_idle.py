"""A consumer is `behind` blocks behind, in a log that holds about 37, when its node stops. The
node starts while it is cut off, and refuses the consumer for `cut` seconds as `catching_up`. The
operator mends the network and restarts the node. The consumer calls again `late`
seconds after that start.
Exit 1 if it gets `too_old`, though a start promises to spare its place for 30 s. The control is cut
off for 3 s. From about 18 blocks on, it is half the log behind, and is not refused.

Options: behind=17 missed=27 cut=32 late=3
"""

import asyncio
import signal

from rigs.basics import CONTROL, now, opt, sleep, until
from rigs.chains import leaders
from rigs.cluster import Consumer, main
from rigs.mock_peer import sign

LATE = opt("late", 3)


async def case(net):
    leaders(net, 4)
    net.flags = dict(window_behind=opt("window", 40), owners=1, log_limit="64MiB")
    node, holder = nodes = net.members(2)
    holder.flags = dict(log_limit="512MiB")
    await net.start(nodes)

    async def blocks(count, to, **shape):
        for _ in range(count):
            await net.at(slot := net.tip() + 1)
            shape = shape or dict(shapes=[dict(k=32, m=1)] * 48)
            net.send(sign(net, slot, **shape).fragments(), to)

    slow = Consumer(node, name="slow")
    await blocks(3, nodes)
    assert await until(lambda: len(slow.blocks) == 3, 5)
    await slow.stop()
    await blocks(opt("behind", 17), nodes)
    await node.stop(signal.SIGTERM)
    net.cut([node], [holder])
    await node.start()
    had = len(slow.events)
    await slow.move(node)
    await sleep(3 if CONTROL else opt("cut", 32))
    assert len(slow.events) == had and not slow.exits and not await node.ready()
    await node.stop(signal.SIGTERM)
    net.say("places:", (node.data / "consumers").read_text().split())
    if LATE:
        await slow.stop()
    net.heal()
    await blocks(opt("missed", 27), [holder])
    asyncio.ensure_future(blocks(999, nodes, sets=1, k=1))
    await node.start()
    if LATE:
        await sleep(LATE)
        await slow.move(node)
    last = net.tip()
    assert await until(lambda: slow.exits or max(slow.blocks) > last, 25)
    net.say(
        f"{now() - node.started:.0f} s after the start, it has",
        [it[3].splitlines()[-1] for it in slow.exits] or "caught up",
    )
    assert all("no longer reaches back" in it[3] for it in slow.exits)
    return bool(slow.exits)


main(case)
