"""During a key rotation the node receives, repairs and delivers throughout.

Input: a list of one member, which has a spare. The operator does steps 1 and 2 of
docs/moving.md, "Rotate a key": two lines with one address, and a reload. The node is restarted
before the slot comes. Blocks come by UDP throughout. restart=0 leaves the restart out.

Right: member and spare are ready 40 s later, and their consumers have every block since the
restart. control=1: the list is not changed.
"""

import signal

from rigs.basics import SLOT_S, opt, sleep
from rigs.blocks import Key, flat
from rigs.cluster import Consumer, Node, light, main


async def case(net):
    light(net)
    (node,) = net.members(1)
    spare, new, leader = Node(net, "spare", primary=node.key.text), Key("new"), Key("leader")
    node.flags["spares"] = spare.key.text
    net.schedule(lambda slot: leader)
    await net.start([node])
    await net.start([spare])
    users = [Consumer(n) for n in net.nodes]
    if not opt("control", 0):
        (net.folder / "peers.txt").write_text(
            f"{node.key.text} {node.host}:8002 100 none@3000\n{new.text} {node.host}:8002 "
            "100@3000\n"
        )
    for n in net.nodes:
        assert await n.call("Reload") not in (None, False)
    if opt("restart", 1):
        await node.stop(signal.SIGTERM)
        await node.start()
    await sleep(2)
    for slot in range(net.tip() + 1, net.tip() + 1 + int(opt("wait", 40) / SLOT_S)):
        await net.at(slot)
        net.send(flat(net.block(slot, sets=1)), [node])
    await sleep(1)
    states = [await n.status() for n in net.nodes]
    for user, state in zip(users, states, strict=False):
        net.say(
            user.account(net.signed), "; ready:", bool(state.get(2)), state.get(3, b"").decode()
        )
    return not all(
        state.get(2) and set(net.signed) <= set(user.blocks)
        for user, state in zip(users, states, strict=False)
    )


main(case)
