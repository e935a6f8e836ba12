"""A member whose log of `mib` MiB holds about 37 blocks, or four windows, is stopped cleanly and
misses `missed` blocks. A consumer
that had read all but `behind` blocks calls again `late` seconds after the start. A second
consumer, a `tail` or a `follow`, was up to date and calls at once.
Exit 1 if the first gets `too_old`, though the node promises to spare its place for 30 s. The
control has no second consumer.

Options: by=tail|follow late=20 missed=50 behind=0 mib=64
"""

import asyncio
import signal

from rigs.basics import CONTROL, now, opt, sleep, until
from rigs.chains import leaders
from rigs.cluster import Consumer, main
from rigs.mock_peer import sign
from rigs.readers import Reader

MIB = opt("mib", 64)


async def case(net):
    leaders(net, 4)
    net.flags = dict(window_behind=8, owners=1, log_limit=f"{MIB}MiB")
    node, holder = nodes = net.members(2)
    holder.flags = dict(log_limit="512MiB")
    await net.start(nodes)
    slow = Consumer(node, name="slow")
    if not CONTROL:
        _quick = (
            Consumer(node, name="quick")
            if opt("by", "tail") == "tail"
            else Reader(node, "follow", "--from-slot", net.tip())
        )

    async def blocks(count, to, **shape):
        for _ in range(count):
            await net.at(slot := net.tip() + 1)
            net.send(
                sign(
                    net, slot, **(shape or dict(shapes=[dict(k=32, m=1)] * (MIB * 3 // 4)))
                ).fragments(),
                to,
            )

    await blocks(3, nodes)
    assert await until(lambda: len(slow.blocks) == 3, 5)
    if opt("behind", 0):
        await slow.stop()
        await blocks(opt("behind", 0), nodes)
        await sleep(1.5)
    await node.stop(signal.SIGTERM)
    await slow.stop()
    net.say("its place is stored:", (node.data / "consumers").exists())
    await blocks(opt("missed", 50), [holder])
    asyncio.ensure_future(blocks(999, nodes, sets=1, k=1))
    await node.start()
    await sleep(opt("late", 20))
    had = len(slow.events)
    await slow.move(node)
    called = now() - node.started
    assert await until(lambda: slow.exits or len(slow.events) > had + 20, 10) and called < 29
    net.say(
        f"it called {called:.0f} s after the start, and got",
        [it[3].splitlines()[-1] for it in slow.exits] or "its next events",
    )
    assert all("no longer reaches back" in it[3] for it in slow.exits)
    return bool(slow.exits)


main(case)
