"""A consumer is `behind` blocks behind, in a log that holds about 37. Meanwhile `runs` live
subscriptions come and go, as a health check's might. The node is killed and
misses 25 blocks, and the consumer calls again `late` seconds after the start.
Exit 1 if it gets `too_old`, though the node promises to spare its place for 30 s. The control has
60 subscriptions.

Options: runs=70 behind=24 late=4 how=KILL|TERM
"""

import asyncio
import signal

from rigs.api import Stock, field
from rigs.basics import CONTROL, now, opt, sleep, until
from rigs.chains import leaders
from rigs.cluster import Consumer, main
from rigs.http2 import PREFACE, call_head, frame
from rigs.mock_peer import sign


async def case(net):
    leaders(net, 4)
    net.flags = dict(window_behind=8, owners=1, log_limit="64MiB")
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
    await blocks(opt("behind", 24), nodes)
    # It is connected again, and has yet to work through its first batch.
    _, busy = await asyncio.open_unix_connection(node.data / "api.sock")
    request = field(4, slow.events[-1]["cursor"].encode())
    busy.write(
        PREFACE
        + frame(1, 4, 1, call_head("Subscribe"))
        + frame(0, 1, 1, b"\0" + len(request).to_bytes(4, "big") + request)
    )
    for _ in range(60 if CONTROL else opt("runs", 70)):
        check = Stock(node, "live")
        assert await until(lambda check=check: check.cursor, 5)
        check.close()
    await sleep(1.5)
    await node.stop(signal.Signals["SIG" + opt("how", "KILL")])
    net.say("places:", (node.data / "consumers").read_text().split()[:3])
    await blocks(opt("missed", 25), [holder])
    asyncio.ensure_future(blocks(999, nodes, sets=1, k=1))
    await node.start()
    await sleep(opt("late", 4))
    had = len(slow.events)
    await slow.move(node)
    called = now() - node.started
    assert await until(lambda: slow.exits or len(slow.events) > had + 20, 20) and called < 29
    net.say(
        f"it called {called:.0f} s after the start, and got",
        [it[3].splitlines()[-1] for it in slow.exits] or "its next events",
    )
    assert all("no longer reaches back" in it[3] for it in slow.exits)
    return bool(slow.exits)


main(case)
