"""A node restarts with a clock that is 24 s ahead of the chain, which an earlier genesis time
stands in for. Two of seven leaders sign their slots of that time, and no other packet comes.

Exit 1 if a `gap` names slots that are still to come. control=1 lets the chain's packets through.
"""

import signal

from rigs.basics import opt, sleep, until, within
from rigs.blocks import Block
from rigs.chains import TINY, chain, leaders, send
from rigs.cluster import Node, User, main


async def case(net):
    leaders(net, 7)
    node = Node(net, "n", log_limit="64MiB", window_behind=15)
    await net.start([node])
    user, receivers = User(node), [node]
    chain(net, receivers)
    await sleep(4)
    await node.stop(signal.SIGTERM)
    if not opt("control", 0):
        receivers.clear()
    await node.start(genesis_unix_ms=net.genesis_ms - 24_000)
    far = net.tip() + 60
    early = Block(net.leader[far - 2], far - 2, None, **TINY)
    for slot in (far - 1, far):
        early = Block(net.leader[slot], slot, early, **TINY)
        send(net, early, [node])
    await until(lambda: far in user.blocks, 5)
    return await within(lambda: any(slot > net.tip() for slot in user.gaps()), 10)


main(case)
