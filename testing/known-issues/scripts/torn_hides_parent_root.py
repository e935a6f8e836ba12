"""A power cut tears the last set of a block. Before that set comes back, a child comes that
names another id as its parent.

  torn=parent  or `child`: the child's first set is torn, and the parent comes meanwhile
  control=1    no set is torn

Exit 1 if both blocks are whole in the log, and `parent_root` is not reported, within 10 s or
after a restart.
"""

import copy
import signal

from rigs.basics import opt, sleep, until, within
from rigs.blocks import flat
from rigs.chains import leaders, send_next
from rigs.cluster import Node, main
from rigs.readers import Reader
from rigs.torn_sets import tear, torn_count


async def case(net):
    leaders(net, 4)
    net.flags |= dict(log_limit="64MiB")
    node = Node(net, "n0")
    await net.start([node])
    await send_next(net, [node], 2)
    parent = net.block(slot := net.tip() + 1)
    other = copy.copy(parent)
    other.id = "11" * 32
    child = net.block(slot + 1, other)
    await net.at(slot + 1)
    first, torn, between = (
        (parent.sets[:-1], parent.sets[-1], child.sets)
        if opt("torn", "parent") == "parent"
        else (child.sets[1:], child.sets[0], parent.sets)
    )
    for one in first:
        net.send(one.fragments, [node])
    await sleep(0.1)
    await tear(node, torn)
    await net.start([node])
    for one in between:
        net.send(one.fragments, [node])
    await sleep(0.5)
    net.send(torn.fragments, [node])
    await sleep(0.5)
    assert torn_count(node) == 0
    tail = Reader(node, "tail", "--from-slot", slot)

    def is_told():
        return tail.of(child.slot, "conflict")

    await until(lambda: tail.has(parent) and tail.has(child), 5)
    if not await within(is_told, 10):
        await node.stop(signal.SIGTERM)
        await net.start([node])
        net.send(flat(parent) + flat(child), [node])
        await within(is_told, 5)
    net.say(tail.story(parent.slot))
    net.say(tail.story(child.slot))
    return not is_told()


main(case)
