"""A `keelway tail` is run once and ended. The log, which holds about 37 blocks, takes 30 more. The
node is stopped, misses 12 blocks and starts. A local `keelway follow` gets a `block` for each, and
the node is killed.
Exit 1 if the log lacks one of those: none is trimmed, conflicted or another version. In the control
no `tail` is run.

With tail=0 missed=28 none is run either, but the outage is more than the node fills by itself.
With marks=1, the log may lack the blocks that came with `unlogged`.
"""

import asyncio
import signal

from rigs.basics import CONTROL, opt, sleep, spans, until
from rigs.chains import leaders
from rigs.cluster import Consumer, main
from rigs.mock_peer import sign
from rigs.readers import Reader


async def case(net):
    leaders(net, 4)
    net.flags = dict(window_behind=8, owners=1, log_limit="64MiB")
    node, holder = nodes = net.members(2)
    holder.flags = dict(log_limit="512MiB")
    await net.start(nodes)

    async def blocks(count, to, sets=48):
        made = []
        for _ in range(count):
            await net.at(slot := net.tip() + 1)
            net.send(sign(net, slot, shapes=[dict(k=32, m=1)] * sets).fragments(), to)
            made.append(slot)
        return made

    once = None if CONTROL or not opt("tail", 1) else Consumer(node, name="once")
    await blocks(3, nodes)
    if once:
        await until(lambda: len(once.blocks) == 3, 5)
        await once.stop()
    await blocks(30, nodes)
    await sleep(0.5)
    await node.stop(signal.SIGTERM)
    missed = await blocks(12 if CONTROL else opt("missed", 12), [holder])
    asyncio.ensure_future(blocks(999, nodes, sets=1))
    await sleep(4)
    await net.start([node])
    follower = Reader(node, "follow", "--from-slot", missed[0])
    await until(lambda: all(follower.of(s, "block") for s in missed), 25)
    await sleep(3)
    await node.stop()
    await holder.stop()
    # Alone, it can serve only what its log has.
    await node.start(peers=None, identity=None)
    await until(node.ready, 40)
    _, lines, _ = await node.command("history", missed[0], missed[-1])
    lacking = set(missed) - {it["slot"] for it in lines if it["event"] == "block"}
    net.say(f"of {len(missed)} blocks that the follower was given, the log lacks {spans(lacking)}")
    marked = {it["slot"] for it in follower.events if it.get("unlogged")}
    net.say("these came with `unlogged`:", spans(marked))
    return lacking - marked if opt("marks", 0) else lacking


main(case)
