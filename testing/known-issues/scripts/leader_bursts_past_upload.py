"""docs/internals/relay.md: "A node sends to members no faster than its listed upload, except for
bursts of 25 ms."

Input: eight members. One is listed with upload=20Mbit, and its host submits a block of 8 sets
of 32:32 (250 kB) in one call. The loopback device is captured.

Right: in no span of time does that node send more than the span and 25 ms (50 more are
forgiven) at that rate. control=1: the host submits one set every 60 ms.
"""

from rigs.basics import opt, sleep, until
from rigs.blocks import flat
from rigs.cluster import Consumer, light, listing, main
from rigs.network import Capture


async def case(net):
    light(net)
    rate = opt("mbit", 20)
    members = net.members(opt("members", 8))
    leader = members[0]
    listing(net, [(n, f"100 upload={rate}Mbit" if n is leader else "100") for n in members])
    net.schedule(lambda slot: leader.key)
    await net.start(members)
    capture, users = Capture(), [Consumer(n) for n in members[1:3]]
    for _ in range(3):
        block = net.block(net.tip() + 1, sets=opt("sets", 8), k=32)
        await net.at(block.slot)
        if not opt("control", 0):
            assert await leader.submit(flat(block))
        else:
            for one in block.sets:
                assert await leader.submit(one.fragments)
                await sleep(0.06)
        await until(lambda: all(block.slot in u.blocks for u in users), 10)
        await sleep(1.5)

    def burst(node):
        debt = worst = last = 0
        for d in sorted(d for d in capture.fragments() if d.source == node.host):
            debt = max(0, debt - (d.at - last)) + (d.size + 28) * 8 / (rate * 1e6)
            last, worst = d.at, max(worst, debt)
        return round(worst * 1000)

    net.say(f"the leader's largest burst over its listed rate is {burst(leader)} ms of that rate")
    return burst(leader) > 50 + 25


main(case)
