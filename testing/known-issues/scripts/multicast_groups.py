"""Nodes join an IPv4 and an IPv6 group: two on the groups' port beside their own, and one whose
`listen` has its groups' port. The link is then deleted and made anew, as a tunnel's is.

Exit 1 unless each counts every packet exactly once, before and after. control=1 keeps the link.
"""

import asyncio
import re
import socket
import subprocess
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

from rigs.basics import CONTROL, within
from rigs.chains import leaders
from rigs.cluster import Node, main

HAS_IPV6 = Path("/proc/net/if_inet6").exists()
GROUPS = ["239.1.1.1", "[ff1e::1]"][: 1 + HAS_IPV6]
MAKE_LINK = [
    "link add feed type veth peer name other",
    "addr add 10.9.0.1/24 dev feed",
    *["addr add fd09::1/64 dev feed nodad"] * HAS_IPV6,
    "link set other up",
    "link set feed up",
    "route add 239.0.0.0/8 dev feed",
    *["-6 route add multicast ff1e::/16 dev feed table local"] * HAS_IPV6,
]


def ip(*commands):
    return "".join(subprocess.check_output(["ip", *it.split()], text=True) for it in commands)


def have_all_joined():
    return len(re.findall("users [3-9]", ip("maddr show feed"))) == len(GROUPS)


def malformed(node):
    """Not by `keelway status`, which sends a packet of its own."""
    page = build_opener(ProxyHandler({})).open(f"http://{node.host}:9100/metrics").read().decode()
    return int(page.split('packets_total{outcome="malformed"}')[1].split()[0])


async def case(net):
    net.flags = dict(log_limit="64MiB", owners=6)
    nodes = [Node(net, name) for name in ("one", "two", "wide")]
    leaders(net)
    ip(*MAKE_LINK)
    for node, port in zip(nodes, [9000, 9000, 9001], strict=True):
        node.flags = dict(join_group=[f"{group}:{port}" for group in GROUPS])
        node.flags["metrics"] = f"{node.host}:9100"
    nodes[2].flags["listen"] = "[::]:9001" if HAS_IPV6 else "0.0.0.0:9001"
    await net.start(nodes)
    for rounds in 1, 2:
        if not await within(have_all_joined, 30):
            net.say(f"not every node has joined: {ip('maddr show feed')}")
            return True
        for group in GROUPS:
            family = socket.AF_INET6 if ":" in group else socket.AF_INET
            with socket.socket(family, socket.SOCK_DGRAM) as sender:
                for port in [9000, 9001] * 20:
                    sender.sendto(b"no fragment", (group.strip("[]"), port))
        await asyncio.sleep(1)
        counts = list(map(malformed, nodes))
        net.say(f"of {rounds * 20 * len(GROUPS)} packets, they have counted {counts}")
        if counts != [rounds * 20 * len(GROUPS)] * 3:
            return True
        if not CONTROL:
            ip("link del feed", *MAKE_LINK)
    return False


main(case)
