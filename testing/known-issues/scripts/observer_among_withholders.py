"""24 observers find each other through one member. Then all upstreams of the last, which are about
a third of the nodes, pass nothing on: they keep their places, but no fragment or repair gets out.

Exit 1 if an honest observer waits over 10 s for a block, or never gets one. control=1 has nobody
withhold. more=N makes N further observers withhold.
"""

import asyncio

from rigs.basics import now, opt, sleep, within
from rigs.cluster import Node, User, light, main


async def upstreams(node):
    _, lines, _ = await node.command("status")
    return {it["address"].split(":")[0] for it in lines[0]["upstreams"]}


async def case(net):
    light(net)
    net.flags |= dict(memory_limit="384MiB", observers=16)
    (member,) = net.members(1)
    net.schedule(lambda slot: member.key)
    await net.start([member])
    flags = dict(peers=None, identity=None, entrypoint=f"{member.host}:8002")
    observers = [Node(net, f"o{number}", **flags) for number in range(24)]
    leading = net.lead([member], sets=1, k=32)
    await net.start(observers[:-1])
    await net.start(observers[-1:])
    await sleep(4)
    hosts = await upstreams(observers[-1]) - {member.host}
    hosts |= set([it.host for it in observers[-2::-1] if it.host not in hosts][: opt("more", 0)])
    tails = [User(it) for it in observers if it.host not in hosts]
    await sleep(1)
    first = net.tip() + 1
    if not opt("control", 0):
        net.rules("withheld", net.way(hosts, observers) + " ip length > 1100 drop")
    await sleep(16)
    leading.cancel()
    await asyncio.wait([leading])
    slots = [it for it in net.signed if first <= it < net.tip()]
    await within(lambda: all(slot in it.blocks for it in tails for slot in slots), 10)

    def wait(tail, slot):
        came = tail.blocks[slot]["at"] if slot in tail.blocks else now() + 10
        return came - net.genesis_ms / 1000 - slot * 0.4

    waits = sorted(max(wait(it, slot) for slot in slots) for it in tails)
    net.say(f"{len(hosts)} withhold; the longest waits, in s:", *(f"{it:.1f}" for it in waits[-4:]))
    net.say("blocks lacking:", sum(slot not in it.blocks for it in tails for slot in slots))
    assert len(hosts) >= 7
    assert len(slots) >= 30
    return waits[-1] > 10


main(case)
