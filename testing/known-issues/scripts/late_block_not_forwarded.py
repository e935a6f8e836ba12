"""A member has `forward-to` a node with a longer window. The only holder of a block is cut off
until the slot has left the member's window, so the member gets it as `late`.

Exit 1 if the node behind the member never gets the block. In the control the cut lasts 1 s.
"""

from rigs.basics import CONTROL, sleep, until, within
from rigs.chains import TINY, chain, leaders, send
from rigs.cluster import Node, User, main


async def case(net):
    net.flags = dict(log_limit="64MiB", owners=1)
    node, other, holder = members = net.members(3)
    behind = Node(net, "behind", peers=None, identity=None)
    node.flags |= dict(window_behind=10, forward_to=f"{behind.host}:8002")
    leaders(net)
    await net.start(net.nodes)
    near, far = User(node), User(behind)
    live = chain(net, members)
    await sleep(2)
    live.cancel()
    net.cut([holder], [node, other])
    await net.at(slot := net.head.slot + 1)
    send(net, net.block(slot, **TINY), [holder])
    chain(net, members)
    if CONTROL:
        await sleep(1)
    else:
        await until(lambda: slot in near.gaps(), 30)
        await net.at(slot + 20)
    net.heal()
    await until(lambda: slot in near.blocks, 30)
    came = await within(lambda: slot in far.blocks, 5)
    net.say(far.account([slot]))
    return not came


main(case)
