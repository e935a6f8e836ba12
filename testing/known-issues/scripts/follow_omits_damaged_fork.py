"""A node delivers some blocks, of which one is a fork with no child. One bit of that block's first
set flips on the disk. A follower must get the block if a peer has it, and else an event that
names its slot. The control damages its neighbour, which has a child.

Options: peers=0 set=0
"""

import signal

from rigs.basics import CONTROL, opt, until, within
from rigs.chains import leaders, send_next
from rigs.cluster import Consumer, Node, light, main
from rigs.log_files import flip, mark_of, segments
from rigs.readers import Reader


async def case(net):
    leaders(net)
    light(net)
    nodes = net.members(1 + peers) if (peers := opt("peers", 0)) else [Node(net, "node")]
    await net.start(nodes)
    node, tails = nodes[0], [Consumer(it) for it in nodes]
    await send_next(net, nodes, 3)
    head = net.head
    await send_next(net, nodes, 1)
    fork, net.head = net.head, head
    await net.at(fork.slot + 1)
    await send_next(net, nodes, 6)
    await until(lambda: all(set(it.blocks) == set(net.signed) for it in tails), 10)
    await node.stop(signal.SIGTERM)
    hurt = head if CONTROL else fork
    mark = mark_of(hurt.sets[opt("set", 0)])
    path = next(it for it in segments(node) if mark in it.read_bytes())
    flip(path, path.read_bytes().index(mark))
    await net.start([node])
    reader = Reader(node, "follow", "--from-slot", min(net.signed))
    others = [it for it in net.signed.values() if it is not hurt]
    await until(lambda: all(map(reader.has, others)), 10)
    is_told = await within(lambda: reader.has(hurt) if peers else reader.of(hurt.slot), 10)
    net.say(reader.story(hurt.slot))
    return not is_told


main(case)
