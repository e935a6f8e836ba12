"""A host makes two `SetTip` calls at once, on two connections, the older tip first.

Exit 1 if the node ends up with the older tip in any of 1,000 tries. With control=1 each call
returns before the next is made.
"""

import asyncio

from rigs.api import fields
from rigs.basics import CONTROL
from rigs.cluster import Node, main

WINDOW, TIP = 11, 2


async def case(net):
    net.flags |= dict(tip="host", log_limit="64MiB")
    node = Node(net, "node")
    net.schedule(lambda slot: node.key)
    assert await node.start()
    reordered = 0
    for older in range(1000, 3000, 2):
        calls = [node.set_tip(older), node.set_tip(older + 1)]
        replies = [await it for it in calls] if CONTROL else await asyncio.gather(*calls)
        assert all(replies)
        reordered += fields((await node.status())[WINDOW])[TIP] == older
    net.say("the older tip won", reordered, "times")
    return reordered


main(case)
