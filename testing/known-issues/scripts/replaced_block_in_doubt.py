"""A member's block has a torn set, and a client starts live. A peer's other
version then replaces that block.

Exit 1 if the client's `late` has `maybe_had`.
"""

from rigs.api import Stock
from rigs.basics import until, within
from rigs.blocks import flat
from rigs.chains import chain, leaders
from rigs.cluster import Consumer, main
from rigs.torn_sets import Forking, tear


async def case(net):
    leaders(net)
    net.flags |= dict(log_limit="16MiB", window_behind=8)
    node, bystander, peer = net.members(3)
    await net.start(net.nodes)
    net.cut([node, bystander], [peer], "peer")
    # It stays up, since two starters that reach only each other would wait for the peer.
    net.cut([node], [bystander], "bystander")
    slot = net.tip() + 1
    own, other = (net.block(slot, None, rng=Forking(2)) for _ in range(2))
    user = Consumer(node, "--from-slot", slot)
    net.send(flat(other), [peer])
    net.send(own.sets[0].fragments + own.sets[1].fragments, [node])
    await until(lambda: sum(it["event"] == "range" for it in user.events) == 2, 30)
    await tear(node, own.sets[2], always=True)
    await net.at(slot + 12)
    net.heal("bystander")
    await net.start([node])
    client = Stock(node, "live")
    chain(net, net.nodes)
    assert await within(lambda: client.slots("block"), 30), client.error
    net.heal("peer")
    assert await within(lambda: slot in client.slots("late"), 60), client.error
    client.close()
    return any(it["is_doubted_late"] for it in client.events)


main(case)
