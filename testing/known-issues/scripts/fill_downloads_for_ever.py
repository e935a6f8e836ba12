"""`tail --fill` meets a gap of 70 slots, 8 of them skipped, while their only holder is down for a
moment. It then gets every block.

Exit 1 if, with nothing left to get, its node goes on to download over 256 blocks' worth in 40
s: twice what the manual's pauses for passed-over slots (4, 8, 16 s) allow, at 32 blocks a call.
In the control the holder is never down.

Options: watch=40
"""

import signal

from rigs.api import fields
from rigs.basics import opt, sleep, until
from rigs.blocks import Key
from rigs.chains import give
from rigs.cluster import Consumer, main


async def case(net):
    net.flags = dict(window_behind=10, log_limit="256MiB")
    node, other, holder = nodes = net.members(3)
    keys = [Key(x) for x in "abc"]
    net.schedule(lambda s: keys[s % 3])
    await net.start(nodes)
    first = net.tip() + 1
    for n in node, other:
        await n.stop()
        n.wipe()
    for slot in range(first, first + 85):
        await net.at(slot)
        if slot - first not in range(3, 35, 4):
            assert await holder.submit(
                [f for one in net.block(slot, sets=6).sets for f in one.fragments]
            )
    await net.start([node, other])
    await net.at(slot + 1)
    await give(net, net.block(net.tip(), sets=6), *nodes)
    await sleep(1)
    if not opt("control", 0):
        await holder.stop(signal.SIGTERM)
    user = Consumer(node, "--from-slot", first, fill=True)
    await sleep(4)
    if not opt("control", 0):
        await holder.start()
    await until(lambda: set(net.signed) <= set(user.blocks), 40)
    await sleep(2)
    size = sum(one.size for one in net.head.sets)

    async def received():
        return fields((await node.status())[28]).get(9, 0)

    before = await received()
    await sleep(opt("watch", 40))
    got = await received() - before
    net.say(
        f"the consumer has all {len(net.signed)} blocks ({len(net.signed) * size >> 20} "
        f"MiB). In the next {opt('watch', 40)} s its node downloaded {got >> 20} MiB, or "
        f"{got // size} blocks"
    )
    return got // size > 256


main(case)
