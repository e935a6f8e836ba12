"""One of four members is dead. A substitute passes on the leader's fragments and is restarted. Then
the leader's packets come to it again, with their permits.

Exit 1 if it passes any on a second time. control=1 leaves the restart out.
"""

import signal

from rigs.basics import CONTROL, sleep
from rigs.cluster import light, main
from rigs.network import datagrams, tap

# A fragment with a keyed permit and a ticket.
PERMITTED_SIZES = (1203 + 20, 1228 + 20)


async def case(net):
    light(net)
    leader, dead, substitute, _ = nodes = net.members(4)
    net.schedule(lambda slot: leader.key)
    await net.start(nodes)
    await dead.stop()
    await sleep(4)
    wire, slot = tap(), net.tip()

    def passed_on(seen):
        return {data[:1203] for source, _, data in seen if source == substitute.host}

    for one in net.block(slot, sets=4, k=32).sets:
        assert await leader.submit(one.fragments)
    await sleep(0.5)
    seen = list(datagrams(wire))
    permitted = [
        data
        for *ends, data in seen
        if ends == [leader.host, substitute.host] and len(data) in PERMITTED_SIZES
    ]
    once = passed_on(seen) & {data[:1203] for data in permitted}
    assert len(once) >= 8
    if not CONTROL:
        await substitute.stop(signal.SIGTERM)
        await net.start([substitute])
    # A late permit counts only near the tip, however long the restart took.
    assert await substitute.set_tip(slot) is not None
    for _ in range(4):
        net.send(permitted, [substitute])
        await sleep(0.4)
    twice = once & passed_on(datagrams(wire))
    net.say(f"it passed on {len(twice)} of {len(once)} fragments of slot {slot} a second time")
    return twice


main(case)
