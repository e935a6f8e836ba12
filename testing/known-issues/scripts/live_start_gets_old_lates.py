"""Node a lacks one old block when a live subscriber starts, and gets it later. The subscriber
then moves to node b, which had every block before the start.

Exit 1 if b announces blocks from before the start that a never did. In the control, a lacks none.
"""

from rigs.basics import CONTROL, until
from rigs.chains import TINY, leaders, send, send_next
from rigs.cluster import Consumer, Node, light, main, short


async def case(net):
    leaders(net)
    light(net)
    both = a, b = Node(net, "a"), Node(net, "b")
    await net.start(both)
    logs = [Consumer(n) for n in both]

    async def blocks(count, readers):
        await send_next(net, both, count, **TINY)
        await until(lambda: all(net.head.slot in it.blocks for it in readers), 10)

    await blocks(2, logs)
    await send_next(net, both if CONTROL else [b], 1, **TINY)
    missed = net.head
    await blocks(20, logs)
    await net.at(start := net.head.slot + 1)
    user = Consumer(a, "--live", name="user")
    while not user.blocks:
        await blocks(1, logs)
    send(net, missed, [a])
    await blocks(2, [user])
    await user.move(b)
    await blocks(2, [user])
    net.say(short(user))
    return [e for e in user.events if e["node"] == "b" and e.get("slot", start) < start]


main(case)
