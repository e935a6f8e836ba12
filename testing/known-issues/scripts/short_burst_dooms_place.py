"""A member with a log of 32 MiB stops cleanly and misses one window, which is 45% of the log. Its
subscriber was `behind` blocks behind. After the start come `burst` more blocks of the same size,
and then small ones, so live blocks come nowhere near its place. It calls `late` s after the start.

Exit 1 if it gets `too_old` (P18). The control has small blocks from the start on.
missed=1 shows that live blocks alone spare the place.
"""

import asyncio
import signal

from rigs.basics import CONTROL, now, opt, sleep, until
from rigs.chains import leaders
from rigs.cluster import Consumer, main
from rigs.mock_peer import sign


async def case(net):
    leaders(net, 4)
    net.flags = dict(window_behind=24, owners=1, log_limit="32MiB")
    node, holder = nodes = net.members(2)
    holder.flags = dict(log_limit="128MiB")
    await net.start(nodes)
    slow = Consumer(node)

    async def blocks(count, to, sets=20, k=32):
        for _ in range(count):
            await net.at(slot := net.tip() + 1)
            net.send(sign(net, slot, shapes=[dict(k=k, m=1)] * sets).fragments(), to)
        return slot

    async def live():
        if not CONTROL:
            await blocks(opt("burst", 6), nodes)
        await blocks(999, nodes, 1, 1)

    last = await blocks(3, nodes)
    assert await until(lambda: last in slow.blocks, 10)
    await slow.stop()
    quick = Consumer(node, name="quick")
    last = await blocks(opt("behind", 28), nodes)
    assert await until(lambda: last in quick.blocks, 10)
    await node.stop(signal.SIGTERM)
    await blocks(opt("missed", 24), [holder])
    await node.start()
    _live = asyncio.ensure_future(live())
    await sleep(node.started + opt("late", 15) - now())
    had, is_ready = len(slow.events), await node.ready()
    await slow.move(node)
    called = now() - node.started
    assert await until(lambda: slow.exits or len(slow.events) > had + 20, 40) and called < 29
    got = [it[3].splitlines()[-1] for it in slow.exits] or "its next events"
    net.say(f"ready: {is_ready}. It called {called:.0f} s after the start, and got", got)
    assert all("no longer reaches back" in it[3] for it in slow.exits)
    return bool(slow.exits)


main(case)
