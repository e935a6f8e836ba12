"""A consumer has a `gap` from a lone node of 0.2.0. It then uses that cursor on a node of this
build, which has the missed block.

Exit 1 unless the block comes as `late`. control=1 runs this build on both nodes.
"""

from rigs.basics import CONTROL, until
from rigs.builds import release
from rigs.chains import leaders, send
from rigs.cluster import Node, User, main

OLD = release("0.2.0")


async def case(net):
    leaders(net)
    net.flags = dict(window_behind=8, log_limit="64MiB")
    old, new = Node(net, "old"), Node(net, "new")
    await net.start([new])
    this_build, net.binary = net.binary, net.binary if CONTROL else OLD
    await net.start([old])
    first = net.tip() + 1
    missed, last = first + 2, first + 24
    user = User(old, "--from-slot", first)
    for slot in range(first, last + 1):
        await net.at(slot)
        send(net, net.block(slot, sets=1), [new] if slot in (missed, last) else [old, new])
    await until(lambda: missed in user.gaps(), 30)

    net.binary, seen = this_build, len(user.events)
    await user.move(new)
    await until(lambda: last in user.came(), 30)
    events = [it["event"] for it in user.events[seen:] if it.get("slot") == missed]
    net.say(f"after its gap, slot {missed} has {events}")
    return events != ["late"]


main(case)
