"""A power cut tears a middle set of a complete block. The window then gets so many sets that a
start leaves its complete slots unloaded.
The node is restarted cleanly, and then the set comes again.

It takes 262,144 sets in a default window. A window of five slots, which the host's tip holds
still, needs only 23,000.

  control=1  there is no second restart

Exit 1 if a follower lacks the block 10 s later.
"""

import signal

from rigs.basics import CONTROL, now, sleep, until
from rigs.blocks import flat
from rigs.chains import leaders
from rigs.cluster import Node, main
from rigs.readers import Reader
from rigs.torn_sets import tear, torn_count


async def case(net):
    leaders(net, 4)
    net.flags |= dict(log_limit="256MiB", tip="host", window_behind=3, window_ahead=1)
    node, tip = Node(net, "n0"), 2000

    async def start():
        await node.start()
        await node.set_tip(tip)
        await until(node.ready, 10)

    async def submit(block):
        fragments = flat(block)
        for at in range(0, len(fragments), 2000):
            assert await node.submit(fragments[at : at + 2000], 20)
        tail = Reader(node, "tail", "--from-slot", block.slot)
        await until(lambda: tail.events and tail.events[-1].get("id") == block.id, 30)
        tail.stop()

    block, many = net.block(tip - 3), [net.block(tip - 2 + n, sets=10_000, k=1) for n in range(3)]
    await start()
    net.send(block.sets[0].fragments + block.sets[2].fragments, [node])
    await sleep(0.2)
    await tear(node, block.sets[1], always=True)
    await start()
    for it in many:
        await submit(it)
    if not CONTROL:
        await node.stop(signal.SIGTERM)
        await start()
    began, follow = now(), Reader(node, "follow", "--from-slot", block.slot)
    while now() < began + 10 and not follow.has(block):
        net.send(flat(block), [node])
        await node.submit(flat(block))
        await sleep(1)
    net.say(f"after {now() - began:.0f} s: torn sets {torn_count(node)};", follow.story(block.slot))
    return not follow.has(block)


main(case)
