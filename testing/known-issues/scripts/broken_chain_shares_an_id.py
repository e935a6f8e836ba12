"""Under Solana's rules, a leader signs two versions of a block. One node gets one of them whole.
Another gets the first set of the other version, and then the rest of the first.
Both nodes gave their block under the same id. In the control, both get the same version.
"""

from rigs.basics import CONTROL, FIRST, until, within
from rigs.blocks import Block, Key
from rigs.cluster import Consumer, Node, main


async def case(net):
    key, slot = Key("leader"), FIRST + 1
    net.schedule(lambda slot: key)
    whole, other = Block(key, slot, None), Block(key, slot, None)
    mixed = whole.sets if CONTROL else other.sets[:1] + whole.sets[1:]
    given = []
    for name, sets in ("whole", whole.sets), ("mixed", mixed):
        node = Node(net, name, tip="host", rules="solana")
        await node.start()
        await node.set_tip(FIRST)
        await until(node.ready, 10)
        tail = Consumer(node, "--from-slot", FIRST)
        net.send([fragment for one in sets for fragment in one.fragments], [node])
        assert await within(lambda tail=tail: slot in tail.blocks, 10), f"{name} gave no block"
        given.append((tail.blocks[slot]["id"], tail.blocks[slot]["sha256"]))
    net.say(f"ids and hashes: {given}")
    return (given[0][0] == given[1][0]) != (given[0][1] == given[1][1])


main(case)
