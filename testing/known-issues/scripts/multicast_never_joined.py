"""A hub forwards its fragments to a multicast group, which nothing else on the link has joined.
A second node is to take them from there.

Exit 1 if it lacks a block. control=1 forwards to its own address.
"""

import subprocess

from rigs.basics import CONTROL, until, within
from rigs.chains import TINY, leaders, send
from rigs.cluster import Consumer, Node, main

GROUP = "239.1.1.1:9000"


async def case(net):
    net.flags = dict(log_limit="64MiB", owners=1)
    hub, behind = nodes = [Node(net, "hub"), Node(net, "behind")]
    leaders(net)
    for words in "link set lo multicast on", f"route add 239.0.0.0/8 dev lo src {hub.host}":
        subprocess.run(["ip", *words.split()], check=True)
    hub.flags = dict(forward_to=f"{behind.host}:8002" if CONTROL else GROUP)
    if not CONTROL:
        behind.flags = dict(listen="0.0.0.0:9000", join_group=GROUP)
    await net.start(nodes)
    at_hub, tail = (Consumer(node, "--from-slot", net.tip() + 1) for node in nodes)
    for _ in range(8):
        slot = net.tip() + 1
        await net.at(slot + 0.01)
        send(net, net.block(slot, **TINY), [hub])
    await until(lambda: set(net.signed) <= set(at_hub.blocks), 10)
    is_whole = await within(lambda: set(net.signed) <= set(tail.blocks), 5)
    net.say(tail.account(net.signed))
    return not is_whole


main(case)
