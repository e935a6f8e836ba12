"""A client of entries is on a link of 300 Mbit/s, and has read everything. One 30 MB block
comes, and its first set comes last, as after repair.
The node then pushes the whole block through its ring at the speed of memory, and ends the client
for reading too slowly.

Options: rate=300mbit
"""

import subprocess

from rigs.basics import CONTROL, FIRST, opt, sleep, until, within
from rigs.blocks import Key, Version
from rigs.cluster import Consumer, Node, main
from rigs.remote import Entries, open_ports


async def case(net):
    key = Key("leader")
    net.schedule(lambda slot: key)
    node = Node(net, "node", tip="host")
    block = Version(key, FIRST + 1, None, sets=opt("sets", 1000), k=32, batch=2)
    open_ports(net, [node], api=False, entries=True)
    await node.start()
    await node.set_tip(FIRST)
    await until(node.ready, 10)
    if opt("rate", "300mbit") != "none":
        for words in (
            "qdisc add dev lo root handle 1: htb",
            f"class add dev lo parent 1: classid 1:1 htb rate {opt('rate', '300mbit')} burst "
            "256k cburst 256k quantum 60000",
            f"filter add dev lo parent 1: protocol ip u32 match ip src {node.host}/32 flowid 1:1",
        ):
            subprocess.run(["tc", *words.split()], check=True)
    client, tail = Entries(node), Consumer(node, "--from-slot", FIRST)
    await sleep(1)
    for one in block.sets if CONTROL else block.sets[1:] + block.sets[:1]:
        net.send(one.fragments[16:50], [node])
        await sleep(0.002)
    assert await within(lambda: block.slot in tail.blocks, 10), "the node lacks the block"
    await within(lambda: client.error or len(client.got[block.slot]) == len(block.sets) // 2, 10)
    net.say(
        f"the client has {len(client.got[block.slot])} of {len(block.sets) // 2} batches; its "
        f"stream's error: {client.error}"
    )
    if CONTROL:
        return client.lacks([block])
    # A late set holds back only its own batch, so that one may come after others.
    first, *others = block.batches()
    got = client.got[block.slot]
    return client.error or got.count(first) != 1 or [it for it in got if it != first] != others


main(case)
