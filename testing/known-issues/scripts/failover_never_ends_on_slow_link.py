"""A remote follower has a link of 400 kbit/s, and asks for three blocks of 150 kB. With one node
it has them in about 12 s.
Given a second node to fail over to, it never gets a byte of them: it leaves each node in the
middle of the first full batch.
"""

import subprocess

from rigs.basics import CONTROL, now, sleep, within
from rigs.blocks import Version
from rigs.chains import leaders
from rigs.cluster import Node, main
from rigs.readers import Program
from rigs.remote import open_ports, remote_flags


async def case(net):
    leaders(net, 4)
    nodes = [Node(net, "first"), Node(net, "second")]
    open_ports(net, nodes)
    await net.start(nodes)
    first, blocks = net.tip() - 10, []
    for slot in range(first, first + 3):
        blocks.append(Version(net.leader[slot], slot, blocks[-1] if blocks else None, sets=5, k=32))
        for n in nodes:
            assert await n.submit(blocks[-1].fragments())
    subprocess.run(["ip", "link", "set", "lo", "gso_max_size", "1500"], check=True)
    await sleep(1)
    net.throttle(nodes, "400kbit", "src")
    began = now()
    follower = Program(
        net,
        "follow",
        net.binary,
        "follow",
        "--json",
        "--from-slot",
        first,
        *remote_flags(nodes[:1] if CONTROL else nodes),
    )
    await within(lambda: len(follower.blocks()) == len(blocks), 90)
    net.say(
        f"after {now() - began:.0f} s it has {len(follower.blocks())} of {len(blocks)} blocks "
        f"and {len(follower.lines)} events, and has called a node silent "
        f"{follower.errors().count('no heartbeat')} times"
    )
    return len(follower.blocks()) < len(blocks)


main(case)
