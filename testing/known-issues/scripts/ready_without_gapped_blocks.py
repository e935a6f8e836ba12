"""The chain stands still, so three slots that nobody has end in a `gap` while they are in the
window. One member is killed, and its three peers then get those blocks. It starts again on a link
of 400 kbit/s.

Exit 1 if it logs one of those blocks after it was ready. control=1 kills it before the gaps.
"""

from rigs.basics import CONTROL, now, sleep, until
from rigs.chains import host, leaders, send
from rigs.cluster import User, main

MISSING = {1003, 1005, 1007}


async def case(net):
    net.flags = dict(window_behind=20, log_limit="64MiB", tip="host")
    victim, *peers = nodes = net.members(4)
    leaders(net, 4)
    net.slot = 1000
    host(net, nodes)
    await net.start(nodes)
    user, *others = map(User, nodes)
    for net.slot in range(1000, 1012):
        block = net.block(net.slot, sets=4)
        await sleep(0.2)
        if net.slot not in MISSING:
            send(net, block, nodes)
    await until(lambda: net.slot in user.blocks if CONTROL else user.gaps() >= MISSING, 25)

    await victim.stop()
    for slot in MISSING:
        send(net, net.signed[slot], peers)
        await sleep(0.1)
    await until(lambda: all(set(it.blocks) >= MISSING for it in others), 10)

    net.throttle([victim], "400kbit")
    await net.start([victim])
    ready = now()
    await until(lambda: set(user.blocks) >= MISSING, 40)
    after = {slot: round(user.blocks[slot]["unix_us"] / 1e6 - ready, 1) for slot in MISSING}
    net.say("seconds from being ready until each block was logged:", after)
    return max(after.values()) > 0


main(case)
