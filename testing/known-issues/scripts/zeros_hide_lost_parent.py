"""A block in mid-chain names its parent by zeros, and none of three members got that parent.

Exit 1 if History succeeds, and so calls the parent skipped. control=1 names the parent by its id.
"""

from types import SimpleNamespace

from rigs.basics import CONTROL
from rigs.blocks import Key
from rigs.chains import send
from rigs.cluster import Consumer, main


async def case(net):
    net.flags = dict(window_behind=15, log_limit="64MiB", owners=1)
    nodes = net.members(3)
    keys = [Key(f"leader{n}") for n in range(4)]
    net.schedule(lambda slot: keys[slot // 4 % 4])
    await net.start(nodes)
    tail = Consumer(nodes[0], fill=True)
    first = net.tip() + 2
    child = (first + 12) // 4 * 4
    lost = child - 1

    for slot in range(first, child + 45):
        await net.at(slot)
        if slot == child and not CONTROL:
            net.head = SimpleNamespace(slot=lost, id=bytes(32).hex())
        block = net.block(slot, sets=2, k=32)
        if slot != lost:
            send(net, block, nodes)

    code, _, said = await nodes[0].command("history", first + 1, child + 8)
    assert code is not None and child in tail.blocks
    net.say(tail.account(net.signed), "| History exits", code, said)
    return code == 0


main(case)
