"""A block's first batch has 4.5 MB, and a small one follows. A client of entries must get the small
one, or an error. In the control the first has 3 MB.
"""

from rigs.basics import CONTROL, FIRST, sleep, until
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
    assert await until(node.ready, 10)
    client, tail = Entries(node), Consumer(node, "--from-slot", FIRST)
    await sleep(1)
    await give(net, block, node)
    assert await until(lambda: block.slot in tail.blocks, 10), "the node lacks the block"
    last = block.batches()[-1]
    is_told = await until(lambda: client.error or last in client.got[block.slot], 5)
    net.say(f"the client has {len(client.got[block.slot])} of 2 batches; error: {client.error}")
    return not is_told


main(case)
