"""A `tail --fill` of 0.3.0 is stopped in the middle of a gap's blocks. All nodes are stopped and
upgraded with their folders, and this build's `tail` resumes from the last cursor.

Exit 1 if a block that it had comes again. control=1 runs this build from the start.
"""

import signal

from rigs.basics import CONTROL, sleep, spans, until
from rigs.builds import release
from rigs.chains import chain, leaders
from rigs.cluster import Consumer, main

OLD = release("0.3.0")


async def case(net):
    this_build, net.binary = net.binary, net.binary if CONTROL else OLD
    net.flags = dict(window_behind=10, log_limit="64MiB")
    new, *others = nodes = net.members(3)
    leaders(net)
    await net.start(others)
    chain(net, nodes, sets=2, k=4)
    await sleep(12)
    await net.start([new])
    first = min(net.signed)
    before = Consumer(new, "--from-slot", first, fill=True)
    await until(lambda: first + 10 in before.blocks, 30)
    await before.stop()
    events = before.events[: before.events.index(before.blocks[first + 8]) + 1]

    net.binary = this_build
    for node in nodes:
        await node.stop(signal.SIGTERM)
    await net.start(nodes)
    after = Consumer(new, "--cursor", events[-1]["cursor"], fill=True)
    await sleep(15)
    newest = net.head.slot
    await until(lambda: newest in after.blocks, 30)
    had = {it["slot"] for it in events if it["event"] == "block"}
    net.say(f"it had blocks {spans(had)}, and got these again: {spans(had & set(after.blocks))}")
    return had & set(after.blocks)


main(case)
