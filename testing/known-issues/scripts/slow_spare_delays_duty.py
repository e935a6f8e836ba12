"""One dead, slow or unroutable peer costs the others nothing.

Input: six members. One has a spare behind a link of 1 Mbit/s with a queue of its own (tc),
which is always full. Another member's host submits a 32:32 set every 20 ms. The loopback device
is captured, to see how long each fragment of the first member's duty stays with it.

Right: under 15 ms at p90 (it is 2 ms with a fast spare). control=1: the spare's link has no
limit. how=forward: a `forward-to` address in place of the spare.
"""

from rigs.basics import now, opt, sleep
from rigs.cluster import Node, light, main
from rigs.network import Capture, name_of


async def case(net):
    light(net)
    leader, relay, *others = members = net.members(6)
    net.schedule(lambda slot: leader.key)
    spare = Node(net, "spare", primary=relay.key.text)
    is_spare = opt("how", "spare") == "spare"
    relay.flags |= (
        dict(spares=spare.key.text) if is_spare else dict(forward_to=f"{spare.host}:8002")
    )
    await net.start(members)
    await net.start([spare] * is_spare)
    await sleep(1)
    first = net.tip() + 10
    blocks = [net.block(first + n, sets=20, k=32) for n in range(10)]
    if not opt("control", 0):
        net.throttle([spare], "1mbit")
    capture = Capture()
    await net.at(first)
    for one in (one for block in blocks for one in block.sets):
        began = now()
        assert await leader.submit(one.fragments)
        await sleep(began + 0.02 - now())
    await sleep(1)
    for node in (relay, others[1]):
        came = {
            name_of(d): d.at
            for d in reversed(capture.fragments())
            if (d.source, d.to) == (leader.host, node.host)
        }
        stays = sorted(
            1000 * (d.at - came[name_of(d)])
            for d in capture.fragments()
            if (d.source, d.to) == (node.host, others[0].host) and name_of(d) in came
        )
        assert len(stays) > 500
        net.say(
            node,
            (
                f"passed on {len(stays)} fragments after {stays[len(stays) // 2]:.1f} ms at the "
                f"median, and {stays[len(stays) * 9 // 10]:.1f} at p90"
            ),
        )
        if node is relay:
            p90 = stays[len(stays) * 9 // 10]
    return p90 > 15


main(case)
