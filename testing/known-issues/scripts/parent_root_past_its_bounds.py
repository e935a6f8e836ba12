"""A leader's block names its parent under a wrong id, and one of the two has long been closed.

how=child_first: the child comes, then 1,100 blocks whose parents never come, and then the parent,
which the host's root lets in. how=parent_first: the parent comes, then a chain of 1,100 blocks on
it, and then the child. Exit 1 if no `parent_root` is reported. control=1 has 20 blocks between.
"""

from rigs.basics import FIRST, opt, sleep, until, within
from rigs.blocks import Block
from rigs.chains import TINY, give_tip, host, leaders, send
from rigs.cluster import Node, User, main


async def case(net):
    is_child_first = opt("how", "child_first") == "child_first"
    leaders(net)
    node, net.slot = Node(net, "n", log_limit="256MiB", window_behind=15, tip="host"), FIRST
    host(net, [node])
    await net.start([node])
    user = User(node)

    def block(slot, parent):
        return Block(net.leader[slot], slot, parent, **TINY)

    async def lead(one):
        net.slot = one.slot
        await give_tip(net, [node])
        send(net, one, [node])
        await until(lambda: one.slot in user.blocks, 10)

    parent, rival = block(FIRST, None), block(FIRST, None)
    head = child = block(FIRST + 1, rival)
    await lead(child if is_child_first else (head := parent))
    for _ in range(20 if opt("control", 0) else 1100):
        slot = head.slot + 2
        await lead(head := block(slot, block(slot - 1, head) if is_child_first else head))
    await lead(block(head.slot + 100, head))
    await sleep(8)
    if is_child_first:
        await node.set_root(FIRST - 1)
        send(net, parent, [node])
        await until(lambda: FIRST in user.blocks, 10)
    else:
        await lead(child := block(net.slot + 1, rival))

    def is_reported():
        return any(e["event"] == "conflict" and e["slot"] == child.slot for e in user.events)

    return not await within(is_reported, 5)


main(case)
