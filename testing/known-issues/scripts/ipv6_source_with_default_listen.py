"""All machines have IPv4 and IPv6. A member with the default `listen` names an IPv6 entrypoint.
With what=observer it is an observer, and names an IPv6 upstream. With what=list the members have
a peer list of IPv6 addresses.

Exit 1 if fragments reach it only by repair.
control=1 sets `listen = "[::]:8002"`.
"""

import asyncio

from rigs.basics import CONTROL, opt, until, within
from rigs.cluster import main
from rigs.commands import cli, needs_no_repair, report, warnings
from rigs.joining import Epochs
from rigs.machines import internet, machine


async def case(net):
    outside, is_observer = internet(), opt("what", "") == "observer"
    first = "[2001:db8::11]:8002"
    for number in (11, 12, 13):
        node = machine(net, f"n{number}", outside, number, listen="[::]:8002", entrypoint=first)
        node.space.ip(f"addr add 2001:db8::{number}/64 dev eth0 nodad")
    a, b, node = net.nodes
    a.config["observers"] = 4
    if is_observer:
        node.config |= dict(entrypoint=None, upstream=f"{a.key.text}@{first}")
    if opt("what", "") == "list":
        lines = [f"{it.key.text} [2001:db8::{n}]:8002 100\n" for n, it in enumerate(net.nodes, 11)]
        for it in net.nodes:
            it.peers.write_text("".join(lines))
            it.config |= dict(entrypoint=None, peers=str(it.peers))
    if not CONTROL:
        node.config["listen"] = None
    members = [a, b] if is_observer else [a, b, node]
    Epochs(net, 1000, lambda epoch: {it.key: 100 for it in members})
    await net.start([a, b])
    await node.start()
    await until(node.ready, 30)
    net.lead([a, b], sets=2, k=8)

    if await within(lambda: needs_no_repair(node), 30):
        return False
    doctor, found = await asyncio.gather(cli(net, "doctor", "--config", node.toml), warnings(node))
    net.say("role:", await node.role(), (await report(node)).get("member"))
    net.say("doctor exits", doctor[0], "| status:", *found)
    return True


main(case)
