"""A leader signs two versions of a block. A node gets the first set of one, no shred of a second
set, and the rest of the other.

Exit 1 if a client of entries gets batches of both. With control=1, all sets are of one version.
"""

from rigs.basics import CONTROL, FIRST, until
from rigs.blocks import Key, Version
from rigs.chains import give
from rigs.cluster import Node, main
from rigs.remote import Entries, open_ports


async def case(net):
    key = Key("leader")
    net.schedule(lambda slot: key)
    node = Node(net, "node", tip="host", owners=1)
    open_ports(net, [node], api=False, entries=True)
    await node.start()
    await node.set_tip(FIRST)
    await until(node.ready, 10)
    client = Entries(node)
    probe = Version(key, FIRST + 3, None, sets=1, k=2)
    await give(net, probe, node)
    await until(lambda: client.got[probe.slot], 30)
    one, other, later = (Version(key, FIRST + n, None, sets=4, k=2) for n in (1, 1, 2))
    net.send(one.fragments(0, 1) + (one if CONTROL else other).fragments(2), [node])
    await until(lambda: client.got[one.slot], 30)
    # A later slot's batch from beyond a hole comes after all that this slot will give.
    net.send(later.fragments(2), [node])
    await until(lambda: client.got[later.slot], 30)
    return any(batch in other.batches() for batch in client.got[one.slot])


main(case)
