"""The only member of a list moves to another address, with its data folder.

Exit 1 if its spare then gets no new block within 15 s. control=1 has a second member.
"""

import signal

from rigs.basics import CONTROL, until, within
from rigs.chains import TINY
from rigs.cluster import Consumer, Node, light, main


async def case(net):
    light(net)
    primary, *_ = net.members(1 + CONTROL)
    net.schedule(lambda _: primary.key)
    spare = Node(net, "spare", primary=primary.key.text)
    primary.flags["spares"] = spare.key.text
    await net.start(net.nodes)
    net.lead([primary], **TINY)
    tail = Consumer(spare)
    await until(lambda: len(tail.blocks) > 10, 30)
    await primary.stop(signal.SIGTERM)
    primary.host = net.new_address()
    await net.start([primary])
    moved = net.tip()
    return not await within(lambda: max(tail.blocks) > moved, 15)


main(case)
