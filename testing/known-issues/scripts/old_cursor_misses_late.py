"""A live subscriber starts on node a at 0.5.0, just after a slot has expired there. The node is
upgraded and gets an older block, so the subscriber gets a gap that names the expired slot. It then
moves to node b, which gets that slot's block only now.

Exit 1 if no `late` comes for it. In the control, a runs this build from the start.
"""

import signal

from rigs.basics import CONTROL, until
from rigs.builds import release
from rigs.chains import TINY, chain, leaders, send, send_next
from rigs.cluster import Consumer, Node, light, main, short

OLD = None if CONTROL else release("0.5.0")


async def case(net):
    leaders(net)
    light(net)
    both = a, b = Node(net, "a", window_behind=8), Node(net, "b")
    await net.start([b])
    await send_next(net, [b], 2, **TINY)
    await net.at((old := net.head).slot + 12)
    await a.start(OLD)
    await until(a.ready, 30)
    log_a, log_b = Consumer(a), Consumer(b)
    await send_next(net, both, 3, **TINY)
    await send_next(net, [], 1, sets=2, k=2)
    net.send((half := net.head).sets[0].fragments, both)
    chain(net, both)
    await until(lambda: half.slot in log_a.abandoned(), 40)
    user = Consumer(a, "--live", name="user")
    await until(lambda: user.blocks, 30)
    await a.stop(signal.SIGTERM)
    await a.start(window_behind=150)
    await until(a.ready, 30)
    await a.set_root(old.slot - 1)
    await until(lambda: send(net, old, [a]) or old.slot in user.blocks, 30)
    assert half.slot in user.gaps()
    await user.move(b)
    send(net, half, [b])
    await until(lambda: half.slot in log_b.blocks, 30)
    slot = net.tip() + 5
    await until(lambda: slot in user.blocks, 30)
    net.say(f"slot {half.slot} had expired:", short(user, ("range", "block")))
    return half.slot not in user.blocks


main(case)
