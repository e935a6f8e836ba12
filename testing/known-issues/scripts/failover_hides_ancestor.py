"""A node misses one block of the chain, and its consumer can't tell that the chain needs it. After
200 skipped slots, the consumer moves to a node that has the whole chain.

why=conflict: the first node has two versions of that block's child.
why=version: it has only another version of the child, with another parent.
The host keeps its root below the block, so that the first node goes on waiting for it.

Exit 1 if no event names the block. control=1 moves after 20 skipped slots.
"""

from rigs.basics import CONTROL, FIRST, opt, sleep, until
from rigs.blocks import Block
from rigs.chains import TINY, leaders, send
from rigs.cluster import Consumer, Node, main

WHY = opt("why", "conflict")


async def case(net):
    net.flags = dict(tip="host", log_limit="256MiB", owners=1)
    leaders(net)
    first, second = nodes = [Node(net, name) for name in ("n0", "n1")]
    for node in nodes:
        await node.start()
        await node.set_tip(FIRST)
        await until(node.ready, 30)
    await first.set_root(FIRST)
    tail = Consumer(first)
    witness = Consumer(second, name="witness")

    async def give(block):
        send(net, block, nodes)
        await until(lambda: block.slot in tail.blocks, 30)

    async def give_two_versions(block, parent):
        rival = Block(net.leader[block.slot], block.slot, parent, sets=2, k=2)
        for version in (rival, block):
            net.send(version.sets[0].fragments, [first])
        await until(lambda: block.slot in tail.abandoned(), 30)

    oldest, missed = net.block(FIRST, **TINY), net.block(FIRST + 2, **TINY)
    child = net.block(FIRST + 4, sets=2, k=2)
    await give(oldest)
    for block in (missed, child):
        send(net, block, [second])
    if WHY == "conflict":
        await give_two_versions(child, missed)
    else:
        send(net, Block(net.leader[child.slot], child.slot, oldest, **TINY), [first])

    for count in range(20 if CONTROL else 200):
        slot = FIRST + 6 + 3 * count
        for node in nodes:
            await node.set_tip(slot)
        send(net, net.block(slot, **TINY), nodes)
        if count % 50 == 49:
            await give_two_versions(Block(net.leader[slot + 1], slot + 1, net.head, 2, 2), net.head)
        await sleep(0.01)
    await until(lambda: slot in tail.blocks and set(net.signed) <= set(witness.blocks), 30)

    await tail.move(second)
    await give(net.block(slot + 2, **TINY))
    is_told = missed.slot in set(tail.blocks) | tail.gaps()
    net.say(tail.account([missed.slot]))
    return not is_told


main(case)
