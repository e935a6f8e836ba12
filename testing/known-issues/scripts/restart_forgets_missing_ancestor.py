"""A slot is abandoned for a conflict, and the chain builds on it. `status` names it as the missing
ancestor. The slot leaves the window, and the node restarts.

Exit 1 if `status` then no longer names it. control=1: the slot is missing because it never
came.
"""

import signal

from rigs.api import fields
from rigs.basics import opt, sleep
from rigs.blocks import Block
from rigs.chains import TINY, chain, leaders, send
from rigs.cluster import Node, main


async def case(net):
    node = Node(net, "node", log_limit="64MiB", window_behind=15)
    leaders(net, 5)
    await net.start([node])
    slot = net.tip()
    base = net.block(slot - 1, **TINY)
    send(net, base, [node])
    for version in (
        [Block(net.leader[slot], slot, base, sets=2), net.block(slot, sets=2)]
        * (not opt("control", 0))
        or net.block(slot)
        and []
    ):
        net.send(version.sets[0].fragments, [node])
    chain(net, [node])
    await sleep(14)

    async def missing():
        return fields((await node.status()).get(44, b"")).get(1)

    before = await missing()
    assert before == slot, before
    await node.stop(signal.SIGTERM)
    await net.start([node])
    for block in list(net.signed.values())[-8:]:
        send(net, block, [node])
    await sleep(12)
    after = await missing()
    net.say("the missing ancestor before the restart:", before, "| after it:", after)
    return after != slot


main(case)
