"""A member's log holds about 37 blocks. Subscriber B leaves. A reads 22 more blocks, crashes, and
resumes from the cursor that it saved as B left. The node is stopped, misses 30 blocks and starts.
B, whose next event is still in the log, calls 10 s later.

Exit 1 if B gets `too_old`: its place is to be spared for 30 s. In the control A does not go back.
"""

import asyncio
import signal

from rigs.basics import CONTROL, now, sleep, until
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

    async def read(user, slot):
        assert await until(lambda: slot in user.blocks, 10)

    async def stop():
        await sleep(1.5)
        await node.stop(signal.SIGTERM)

    a, b = Consumer(node, name="a"), Consumer(node, name="b")
    await read(a, last := await blocks(3, nodes))
    await read(b, last)
    await b.stop()
    saved = len(a.events)
    await read(a, last := await blocks(22, nodes))
    await a.stop()
    await sleep(1)
    await a.move(node, forget=0 if CONTROL else len(a.events) - saved)
    await read(a, last)
    await stop()
    await blocks(30, [holder])
    asyncio.ensure_future(blocks(999, nodes, sets=1))
    await sleep(4)
    await node.start()
    await sleep(10)
    had = len(b.events)
    await b.move(node)
    assert await until(lambda: b.exits or len(b.events) > had + 20, 15)
    net.say(f"after {now() - node.started:.0f} s B got", b.exits or "its next events")
    assert all("no longer reaches back" in it[3] for it in b.exits)
    return bool(b.exits)


main(case)
