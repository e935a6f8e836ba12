"""A member's UDP port is closed. It leads turns of eight slots, and gets the others' by repair.

Exit 1 if a run of `status` does not say `closed_firewall`. how=outer lets this machine's own
packets in, as a cloud's firewall does. With control=1 the port is open, and no run may say that.
"""

import asyncio

from rigs.basics import CONTROL, opt, sleep
from rigs.cluster import main
from rigs.commands import report


async def case(net):
    net.flags = dict(owners=1, log_limit="64MiB")
    node, other = nodes = net.members(2)
    net.schedule(lambda slot: nodes[slot // 8 % 2].key)
    await net.start(nodes)
    sources = f"ip saddr {other.host} " if opt("how", "local") == "outer" else ""
    if not CONTROL:
        net.rules("port", f"{sources}ip daddr {node.host} udp dport 8002 drop")

    async def lead():
        while True:
            await net.at(slot := net.tip() + 1)
            for one in net.block(slot, sets=2, k=32).sets:
                await nodes[slot // 8 % 2].submit(one.fragments)

    leading = asyncio.ensure_future(lead())
    await sleep(5)
    is_named = []
    for _ in range(6):
        names = [it["name"] for it in (await report(node))["findings"]]
        net.say(names)
        is_named.append("closed_firewall" in names)
        await sleep(0.1)
    leading.cancel()
    return any(is_named) if CONTROL else not all(is_named)


main(case)
