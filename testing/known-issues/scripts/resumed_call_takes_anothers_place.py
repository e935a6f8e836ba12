"""A member whose log holds about 37 blocks is stopped cleanly, and misses 50. Consumer A was up to
date, and calls 20 s after the start. Exit 1 if it gets `too_old`: its place is to be spared for 30
s.
Consumer B calls at once:
how=behind: it had left off `behind` blocks earlier. In the control there is no B.
how=failover: it comes from the other member, with that one's cursor. In the control it was this
node's.
how=twice: it is killed after its first events, and resumes from the same saved cursor. In the
control it is not.

Options: how=behind|failover|twice late=20 behind=22
"""

import asyncio
import signal

from rigs.basics import CONTROL, now, opt, sleep, until
from rigs.chains import leaders
from rigs.cluster import Consumer, main
from rigs.mock_peer import sign


async def case(net):
    leaders(net, 4)
    how = opt("how", "failover")
    net.flags = dict(window_behind=8, owners=1, log_limit="64MiB")
    node, holder = nodes = net.members(2)
    holder.flags = dict(log_limit="512MiB")
    await net.start(nodes)
    a = Consumer(node, name="a")
    b = (
        None
        if how == "behind" and CONTROL
        else Consumer(holder if how == "failover" and not CONTROL else node, name="b")
    )

    async def blocks(count, to, **shape):
        for _ in range(count):
            await net.at(slot := net.tip() + 1)
            net.send(
                sign(net, slot, **(shape or dict(shapes=[dict(k=32, m=1)] * 48))).fragments(), to
            )

    def places():
        path = node.data / "consumers"
        return path.read_text().split() if path.exists() else []

    await blocks(3, nodes)
    assert await until(lambda: all(len(it.blocks) == 3 for it in (a, b) if it), 5)
    if how == "behind":
        if b:
            await b.stop()
        await blocks(opt("behind", 22), nodes)
    await sleep(1.5)
    await node.stop(signal.SIGTERM)
    await a.stop()
    if b:
        await b.stop()
    net.say("stored places:", places())
    await blocks(opt("missed", 50), [holder])
    asyncio.ensure_future(blocks(999, nodes, sets=1, k=1))
    await node.start()
    if b:
        had = len(b.events)
        await b.move(node)
    if how == "twice" and not CONTROL:
        assert await until(lambda: len(b.events) > had + 150, 15)
        await b.stop()
        await b.move(node, forget=len(b.events) - had)
    seen = None
    while now() < node.started + opt("late", 20):
        if places()[:1] != seen:
            seen = places()[:1]
            net.say("places:", places())
        await sleep(2)
    had = len(a.events)
    await a.move(node)
    called = now() - node.started
    assert await until(lambda: a.exits or len(a.events) > had + 20, 15) and called < 29
    net.say(
        f"A called {called:.0f} s after the start, and got",
        [it[3].splitlines()[-1] for it in a.exits] or "its next events",
        "; B:",
        b and b.exits,
    )
    assert all("no longer reaches back" in it[3] for it in a.exits)
    return bool(a.exits)


main(case)
