"""A member's log holds about 37 blocks. Its subscriber is away for 22, comes back, and reads all.
Meanwhile someone has run `keelway tail` once. The node is stopped, misses 20 blocks and starts, and
the subscriber resumes at once. Nobody is behind, and both true places leave room for those blocks.

Exit 1 if it lacks the last of them after 15 s. In the control the subscriber is never away.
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

    user = Consumer(node, name="user")
    last = await blocks(3, nodes)
    await until(lambda: last in user.blocks, 10)
    if not CONTROL:
        await user.stop()
    await blocks(opt("behind", 22), nodes)
    once = Consumer(node, "--live", name="once")
    await sleep(1)
    last = await blocks(1, nodes)
    await until(lambda: last in once.blocks, 10)
    await once.stop()
    await sleep(1)
    if not CONTROL:
        await user.move(node)
    await until(lambda: last in user.blocks, 10)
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
