"""Three members with a window of 8 s. One block reaches nobody, and the chain builds on it.
Another is sent in part. One node is then restarted every 6 s, each time within 0.3 s. Both
slots must end for its consumer within a window and 2 s, as on its peers; this waits for five
windows. Control: no restarts.
"""

import signal

from rigs.basics import now, opt, sleep
from rigs.cluster import User, main


async def case(net):
    net.flags = dict(window_behind=20)
    a, b, c = nodes = net.members(3)
    net.schedule(lambda slot: nodes[slot % 2].key)
    await net.start(nodes)
    users = [User(n, "--from-slot", net.tip() + 1) for n in (a, c)]
    lead = net.lead([a, b])
    await sleep(2)
    lead.cancel()
    lost = net.tip() + 1
    net.block(lost)
    await net.at(lost + 1)
    net.send(net.block(lost + 1).sets[0].fragments, nodes)
    net.lead([a, b])
    began = now()

    def ended(u):
        return [
            next(
                (
                    round(e["at"] - began, 1)
                    for e in u.events
                    if e["event"] in ("gap", "abandoned")
                    and e.get("first_slot", e.get("slot")) <= s <= e.get("last_slot", e.get("slot"))
                ),
                None,
            )
            for s in (lost, lost + 1)
        ]

    while now() < began + 40 and None in ended(users[1]):
        await sleep(6)
        if not opt("control", 0):
            await c.stop(signal.SIGTERM)
            await c.start()
    net.say(
        "seconds until the two slots ended: on a peer",
        ended(users[0]),
        "and on the restarted node",
        ended(users[1]),
        "which has",
        len(users[1].blocks),
        "blocks",
    )
    assert None not in ended(users[0])
    return None in ended(users[1]) or max(ended(users[1])) > 20


main(case)
