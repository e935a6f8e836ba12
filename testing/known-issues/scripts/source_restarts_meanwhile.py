"""A spare (or who=observer) catches up over a slow link. A second later its source restarts, and
stays unready for `cut` seconds, since its peers are out of reach.

Exit 1 if the spare says ready while it lacks a quarter of the window. control=1: no restart.
early=1: the source is unready from the first. old=0_6 or 6C29 runs that build on the source.
"""

import os

from rigs.basics import CONTROL, now, opt, sleep, until, within
from rigs.cluster import Consumer, Node, main
from rigs.commands import report, why_not_ready
from rigs.observers import Observer, keyed


async def case(net):
    net.flags |= dict(owners=1, log_limit="256MiB")
    *others, source = net.members(4)
    net.schedule(lambda slot: others[slot // 2 % 3].key)
    old = os.environ.get("KEELWAY_" + opt("old", ""))
    if opt("who", "spare") == "spare":
        node = Node(net, "spare", primary=source.key.text)
        source.flags["spares"] = node.key.text
    else:
        node = Observer(net, "observer", upstream=keyed(source), **net.flags)
        source.flags["observers"] = 4
    await source.start(old)
    await net.start(others + [node])
    await node.stop()
    leading = net.lead(others, sets=6, k=16)
    await sleep(16)
    leading.cancel()
    net.throttle([node], "4mbit")
    if not opt("early", 0):
        await node.start()
        await sleep(1)
    if not CONTROL:
        await source.stop()
        net.cut([source], others)
        await source.start(old)
        if not node.up:
            await node.start()
        user = Consumer(node)
        is_served = await within(lambda: user.events, opt("cut", 6))
        net.say("serves:", bool(is_served), "|", await why_not_ready(node))
        net.heal()
    await until(node.ready, 60)
    blocks = (await report(node))["blocks"]
    net.say(f"ready after {now() - node.started:.1f} s with {blocks} of {len(net.signed)} blocks")
    return blocks < 0.75 * len(net.signed)


main(case)
