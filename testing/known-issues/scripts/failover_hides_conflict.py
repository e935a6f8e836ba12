"""A subscriber has a block from member A. A is cut off from its peers, but still hears the leaders.
The block's leader gives the peers another version, and they log the conflict. It then equivocates
in 36 further slots, to all. B restarts cleanly (not with restart=0), A dies, and the subscriber
resumes on B with its cursor.

Exit 1 if it never gets the first conflict. In the control, only 8 further slots have conflicts.
"""

import signal

from rigs.basics import CONTROL, opt, until, within
from rigs.blocks import Block, flat
from rigs.chains import TINY, leaders
from rigs.cluster import Consumer, light, main
from rigs.readers import story


async def case(net):
    a, b, c = nodes = net.members(3)
    leaders(net, 3)
    light(net)
    await net.start(nodes)
    user, witness = Consumer(a), Consumer(b)
    await net.at(first := net.tip() + 1)
    net.send(flat(net.block(first, **TINY)), nodes)
    await until(lambda: first in user.blocks and first in witness.blocks, 5)
    net.cut([a], [b, c])
    net.send(flat(Block(net.leader[first], first, None, **TINY)), [b, c])

    def is_told(it):
        return any(e["event"] == "conflict" and e["slot"] == first for e in it.events)

    await until(lambda: is_told(witness), 5)
    for n in range(1, 111):
        await net.at(slot := first + n)
        if n % 3:
            net.send(flat(net.block(slot, **TINY)), nodes)
        elif not CONTROL or n <= 24:
            for _ in range(2):
                net.send(flat(Block(net.leader[slot], slot, net.head, **TINY))[:1], nodes)
    assert await within(lambda: slot in user.blocks, 5) and not is_told(user)
    if opt("restart", 1):
        await b.stop(signal.SIGTERM)
        await net.start([b])
    await a.stop()
    net.heal()
    await user.move(b)
    await net.at(slot := net.tip() + 2)
    net.send(flat(net.block(slot, **TINY)), nodes)
    await until(lambda: slot in user.blocks, 10)
    await within(lambda: is_told(user), 10)
    net.say(
        "B's own subscriber:", story(witness, first), "| the one that moved:", story(user, first)
    )
    return not is_told(user)


main(case)
