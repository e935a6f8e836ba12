"""A member's log holds about 37 blocks. It misses some, and a local follower asks for them.

how=absent: a `tail` was run once, 30 blocks before a stop. The peer's log has the same size.
how=stalled: the node has run for 30 s and is cut off. A connected `tail` is paused.
how=away: the node has run for 30 s and is cut off for 60 blocks. An up-to-date `tail` is away only
while the follower gets them.

Exit 1 if the follower lacks a block or waits over 15 s, or if the `tail` that was away is refused.
In the control no `tail` is run, or with how=away no follower.
"""

import asyncio
import signal

from rigs.basics import CONTROL, now, opt, sleep, spans, until, within
from rigs.chains import leaders
from rigs.cluster import main
from rigs.mock_peer import sign
from rigs.readers import Reader


async def case(net):
    how = opt("how", "absent")
    leaders(net, 4)
    net.flags = dict(window_behind=8, owners=1, log_limit="64MiB")
    node, holder = nodes = net.members(2)
    holder.flags = {} if how == "absent" else dict(log_limit=opt("peer", "256MiB"))
    await net.start(nodes)

    async def blocks(count, to, sets=48):
        made = []
        for _ in range(count):
            await net.at(slot := net.tip() + 1)
            net.send(sign(net, slot, shapes=[dict(k=32, m=1)] * sets).fragments(), to)
            made.append(slot)
        return made

    await until(lambda: how != "stalled" or now() - node.started > 18, 20)
    tail = None if CONTROL and how != "away" else Reader(node, "tail")
    first = await blocks(3, nodes)
    if tail and how != "away":
        await until(lambda: tail.of(first[-1], "block"), 5)
        tail.process.send_signal(signal.SIGKILL if how == "absent" else signal.SIGSTOP)
    await blocks(0 if how == "away" else opt("behind", 30), nodes)
    await net.at(net.tip() + 2)
    if how == "absent":
        await node.stop(signal.SIGTERM)
    else:
        net.cut([node], [holder])
    missed = await blocks(opt("missed", 60 if how == "away" else 12), [holder])
    asyncio.ensure_future(blocks(999, nodes, sets=opt("live", 24 if how == "absent" else 1)))
    await net.at(missed[-1] + 10)
    if how == "absent":
        await net.start([node])
    net.heal()
    if how == "away":
        await until(lambda: tail.of(missed[8], "block", "late"), 30)
        slot = net.tip() + 8
        await until(lambda: any(e.get("slot", 0) > slot for e in tail.events[-9:]), 10)
        tail.stop()
    began, lacking = now(), []
    if how == "away" and CONTROL:
        await sleep(14)
    else:
        follower = Reader(node, "follow", "--from-slot", missed[0])

        def left():
            return set(missed) - {slot for slot, _ in follower.blocks()}

        await within(lambda: not left(), 50)
        lacking = left()
        net.say(f"after {now() - began:.1f} s, of {spans(missed)} it lacks {spans(lacking)}")
    if how != "away":
        return lacking or now() - began > 15
    back = Reader(node, "tail", "--cursor", tail.events[-1]["cursor"])
    await until(lambda: back.events or back.code is not None, 10)
    net.say("the tail resumes:", back.code, back.errors()[-200:])
    return lacking or back.code


main(case)
