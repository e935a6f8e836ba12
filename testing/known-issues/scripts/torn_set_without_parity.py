"""A block of 16:20 sets comes as data alone, which a node takes. A power cut tears its last set,
and the same fragments come again.

  nodes=1    with 3, the node is a member, and its peers have the block
  control=1  the set comes again with its parity

Exit 1 if a follower lacks the block 15 s later.
"""

from rigs.basics import CONTROL, now, opt, sleep
from rigs.chains import leaders, send_next
from rigs.cluster import Node, main
from rigs.mock_peer import sign
from rigs.readers import Reader
from rigs.torn_sets import tear, torn_count


async def case(net):
    leaders(net, 4)
    net.flags |= dict(log_limit="64MiB")
    node, *peers = nodes = (
        net.members(opt("nodes", 1)) if opt("nodes", 1) > 1 else [Node(net, "n0")]
    )
    await net.start(nodes)
    await send_next(net, nodes, 2)
    block = sign(net, slot := net.tip() + 1, shapes=[dict(k=16, m=20)] * 3)
    await net.at(slot)
    data = [one._replace(fragments=one.fragments[:16]) for one in block.sets]
    for one in data[:-1]:
        net.send(one.fragments, nodes)
    await sleep(0.2)
    await tear(node, data[-1], peers, always=True)
    await node.start()
    began, follow = now(), Reader(node, "follow", "--from-slot", slot)
    while now() < began + opt("patience", 15) and not follow.has(block):
        for one in [] if peers and not CONTROL else block.sets if CONTROL else data:
            net.send(one.fragments, [node])
        await send_next(net, nodes, 2, sets=1, k=2)
    net.say(
        f"after {now() - began:.0f} s: ready {await node.ready()}; torn sets {torn_count(node)};",
        follow.story(slot),
    )
    return not follow.has(block)


main(case)
