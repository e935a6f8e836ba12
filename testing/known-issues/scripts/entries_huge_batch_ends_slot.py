"""A block's first batch has 4.5 MB, and a small one follows. A client of entries must get an empty
message and then the small one. In the control the first has 3 MB.
"""

from rigs.basics import CONTROL, FIRST, until, within
from rigs.blocks import Key, Version
from rigs.chains import give
from rigs.cluster import Consumer, Node, main
from rigs.remote import Entries, open_ports


async def case(net):
    key = Key("leader")
    net.schedule(lambda slot: key)
    node = Node(net, "node", tip="host", owners=1)
    block = Version(key, FIRST + 1, None, sets=150, k=32, batch=100 if CONTROL else 146)
    open_ports(net, [node], api=False, entries=True)
    await node.start()
    await node.set_tip(FIRST)
    await until(node.ready, 10)
    client, tail = Entries(node), Consumer(node, "--from-slot", FIRST)
    probe = Version(key, FIRST + 3, None, sets=1, k=2, batch=1)
    await give(net, probe, node)
    assert await within(lambda: client.got[probe.slot], 30), client.error
    await give(net, block, node)
    assert await within(lambda: block.slot in tail.blocks, 30), "the node lacks the block"
    first, last = block.batches()
    is_told = await within(lambda: client.got[block.slot] == [first if CONTROL else b"", last], 20)
    net.say(f"the client has {len(client.got[block.slot])} of 2 batches; error: {client.error}")
    return not is_told


main(case)
