"""Members start on an RPC whose slot is always right, but whose `getClusterNodes` takes some
seconds. Their tip stays that far behind.

Options: delay=9 (seconds; the node allows 30), slow=3 (how many of the three members have that
RPC), method=getClusterNodes, watch_s=45.
control=1: the RPC answers at once.
"""

import asyncio

from rigs.basics import CONTROL, opt, sleep, spans, within
from rigs.cluster import Consumer, Node, main
from rigs.commands import report
from rigs.epochs import AgaveRpc, Chain, as_member
from rigs.rpc import known_tip


async def case(net):
    nodes = [Node(net, f"n{i}") for i in range(3)]
    chain = Chain(net, [n.key for n in nodes])
    quick, slow = await AgaveRpc(chain).start(), await AgaveRpc(chain).start()
    if not CONTROL:
        slow.delay[opt("method", "getClusterNodes")] = opt("delay", 9.0)
    for at, n in enumerate(nodes):
        as_member(n, slow if at >= 3 - opt("slow", 3) else quick, nodes[0])
    await asyncio.gather(*(n.start() for n in nodes))
    for n in nodes:
        assert await within(lambda: known_tip(n), 100) and await within(n.ready, 20), (
            f"{n} has no tip, or is not ready"
        )
    await sleep(opt("settle_s", 12))
    consumers = [Consumer(n, "--from-slot", chain.tip()) for n in nodes]
    before = slow.calls["getClusterNodes"]
    leading = chain.lead(nodes)
    await sleep(opt("watch_s", 45))
    shown = await report(nodes[-1])
    leading.cancel()
    await sleep(3)
    net.say(
        "tips behind the chain:",
        [chain.tip() - await known_tip(n) for n in nodes],
        "getClusterNodes calls meanwhile:",
        slow.calls["getClusterNodes"] - before,
    )
    net.say("status:", [it["name"] for it in shown["findings"]], shown.get("rpcs"))
    net.say(
        f"leaders' own nodes took {len(net.signed)} blocks and refused {len(chain.refused)}: "
        f"{spans(chain.refused)}"
    )
    for c in consumers:
        net.say(c.account(net.signed))
    return chain.refused or any(set(net.signed) - set(c.blocks) for c in consumers)


main(case)
