"""`tail` is given two nodes. The first hangs (SIGSTOP) while the second is down for DOWN seconds.

Exit 1 if `tail` takes over 10 s to move to the second once that is ready; the manual says 2 s.
In the control the second is down for 1 s.

Options: down=62
"""

import asyncio

from rigs.basics import now, opt, sleep, until
from rigs.blocks import Key
from rigs.cluster import Consumer, main


async def case(net):
    net.flags = dict(window_behind=10, log_limit="64MiB")
    nodes = net.members(4)
    a, b = nodes[:2]
    keys = [Key("a"), Key("b"), Key("c")]
    net.schedule(lambda slot: keys[slot % 3])
    await net.start(nodes)

    async def chain():
        for slot in range(net.tip() + 1, 4000):
            await net.at(slot)
            net.send(net.block(slot, sets=1, k=4).sets[0].fragments, nodes)

    asyncio.ensure_future(chain())
    tail = Consumer(a, "--data-dir", b.data)
    await sleep(2)
    assert tail.blocks
    await b.stop()
    a.pause()
    await sleep(1 if opt("control", 0) else opt("down", 62))
    await net.start([b])
    ready, had = now(), len(tail.blocks)
    await until(lambda: len(tail.blocks) > had, 70)
    net.say(f"the next block came {now() - ready:.1f} s after the second node was ready")
    return now() - ready > 10


main(case)
