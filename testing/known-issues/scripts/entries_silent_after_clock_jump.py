"""A client of entries connects while the node's clock is ten minutes fast. The clock comes back,
and the node logs every block again.
But that client, and each that connects later, gets nothing until the chain reaches the false
tip.
"""

from rigs.basics import CONTROL, FIRST, sleep, within
from rigs.blocks import Version
from rigs.chains import leaders
from rigs.cluster import Node, User, main
from rigs.overrides import run_as, shift
from rigs.remote import Entries, open_ports


async def case(net):
    leaders(net, 4)
    node = Node(net, "node")
    open_ports(net, [node], api=False, entries=True)
    run_as(node, clock=True)
    await net.start([node])
    tail = User(node, "--from-slot", FIRST)
    clients = [Entries(node)] if CONTROL else []
    await sleep(1)
    shift(node, 600)
    await sleep(1)
    clients = clients or [Entries(node)]
    await sleep(1)
    shift(node, 0)
    await sleep(2)
    clients.append(Entries(node))
    await sleep(1)
    blocks = []
    for slot in range(net.tip() + 1, net.tip() + 21):
        await net.at(slot)
        blocks.append(Version(net.leader[slot], slot, blocks[-1] if blocks else None))
        net.send(blocks[-1].fragments(), [node])
    assert await within(lambda: all(v.slot in tail.blocks for v in blocks), 10), (
        "the node lacks a block"
    )
    await within(lambda: not any(c.lacks(blocks) for c in clients), 3)
    for name, c in zip(
        ("the first client", "a client that connected after the clock came back"),
        clients,
        strict=False,
    ):
        net.say(f"{name} lacks {len(c.lacks(blocks))} of 20 blocks; its stream's error: {c.error}")
    return any(c.lacks(blocks) and not c.error for c in clients)


main(case)
