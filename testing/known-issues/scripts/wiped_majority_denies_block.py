"""Without a peer list, three of four members lose their disks while the fourth is down.

Exit 1 if they then say that no node has a block which the fourth holds.
In the control they keep their disks, but were down when that block came.
"""

from rigs.basics import CONTROL, until
from rigs.blocks import flat
from rigs.cluster import Consumer, main
from rigs.joining import Epochs, cluster


async def case(net):
    *others, holder = nodes = cluster(net, 4)
    Epochs(net, 400, lambda _: {it.key: 100 for it in nodes})
    await net.start(nodes)
    tail = Consumer(holder, "--from-slot", net.tip())

    async def know_all():
        return all([(await it.command("status"))[1][0]["peers"]["listed"] == 3 for it in others])

    await until(know_all, 20)
    await net.at(net.tip() + 8)
    for node in others:
        await node.stop()
        if not CONTROL:
            node.wipe()
    block = net.block(net.tip(), sets=1, k=2)
    net.send(flat(block), [holder])
    await until(lambda: block.slot in tail.blocks, 10)
    await holder.stop()
    await net.start(others)
    _, events, error = await others[0].command("history", block.slot, block.slot, patience=30)
    net.say(events, error)
    return any(it["event"] == "gap" and not it["unreachable_peers"] for it in events)


main(case)
