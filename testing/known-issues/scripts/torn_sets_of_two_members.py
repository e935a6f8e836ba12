"""Two members lose power together, and each has another set of one block torn. Each has the set
that the other lacks. They are down for longer than the window.

  control=1  they start again at once

Exit 1 if 30 s later a set is still torn, or a subscription lacks the block.
"""

from rigs.basics import CONTROL, now, sleep
from rigs.chains import leaders, send_next
from rigs.cluster import main
from rigs.readers import Reader
from rigs.torn_sets import tear, torn_count


async def case(net):
    leaders(net, 4)
    net.flags |= dict(log_limit="64MiB", window_behind=12)
    nodes = net.members(2)
    await net.start(nodes)
    await send_next(net, nodes, 3)
    block = net.block(slot := net.tip() + 1)
    await net.at(slot)
    net.cut(nodes[:1], nodes[1:])  # Only so that they get the sets in different orders.
    for node, last in zip(nodes, block.sets[1:], strict=False):
        net.send([it for one in block.sets if one is not last for it in one.fragments], [node])
        await sleep(0.1)
        await tear(node, last, always=True)
    net.heal()
    await sleep(0 if CONTROL else 8)
    await net.start(nodes)
    began = now()
    tails, follows = (
        [Reader(node, kind, "--from-slot", slot) for node in nodes] for kind in ("tail", "follow")
    )
    while now() < began + 30 and not all(it.has(block) for it in tails + follows):
        await send_next(net, nodes, 1, sets=1, k=2)
    torn = [torn_count(node) for node in nodes]
    net.say(
        f"after {now() - began:.0f} s: torn sets {torn}; fetch exits",
        [(await node.command("fetch", slot, block.id))[0] for node in nodes],
    )
    for it in tails + follows:
        net.say(it.story(slot))
    return any(torn) or not all(it.has(block) for it in tails + follows)


main(case)
