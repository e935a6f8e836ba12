"""A member's log holds about 37 blocks. Two subscribers resume after its restart. A then leaves,
and B leaves 22 blocks later. A comes back and reads all, and so does B. The node is stopped, misses
20 blocks and starts, and both resume at once. Nobody is behind or away.

Exit 1 if it lacks the last of them after 15 s. In the control B comes back before A.
"""

import asyncio
import signal

from rigs.basics import CONTROL, now, opt, sleep, until
from rigs.chains import leaders
from rigs.cluster import Consumer, main
from rigs.mock_peer import sign


async def case(net):
    leaders(net, 4)
    net.flags = dict(window_behind=8, owners=1, log_limit="64MiB")
    node, holder = nodes = net.members(2)
    holder.flags = dict(log_limit="512MiB")
    await net.start(nodes)

    async def blocks(count, to, sets=48):
        for _ in range(count):
            await net.at(slot := net.tip() + 1)
            net.send(sign(net, slot, shapes=[dict(k=32, m=1)] * sets).fragments(), to)
        return slot

    user, other = users = [Consumer(node, name=name) for name in "ab"]
    last = await blocks(3, nodes)
    await until(lambda: all(last in it.blocks for it in users), 10)
    await node.stop(signal.SIGTERM)
    await net.start([node])
    last = await blocks(1, nodes, sets=1)
    await until(lambda: all(last in it.blocks for it in users), 10)
    await user.stop()
    last = await blocks(22, nodes)
    await until(lambda: last in other.blocks, 10)
    await other.stop()
    await sleep(1)
    for it in users[::-1] if CONTROL else users:
        await it.move(node)
        last = await blocks(1, nodes, sets=1)
        await until(lambda: last in it.blocks, 10)
    await sleep(1.5)
    await node.stop(signal.SIGTERM)
    last = await blocks(opt("missed", 20), [holder])
    asyncio.ensure_future(blocks(999, nodes, sets=1))
    await sleep(4)
    await node.start()
    await until(node.ready, 60)
    took = now() - node.started
    await until(lambda: last in user.blocks, 60)
    net.say(f"ready after {took:.1f} s, the last missed block after {now() - node.started:.1f} s")
    return now() - node.started > 15


main(case)
