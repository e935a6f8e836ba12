"""One of four members alone has a large block, and gives it slowly. The chain has gone on past it.

Exit 1 if another member is refused more than two turns for that block.
  control=1 (the block is tiny)
"""

from rigs.basics import CONTROL, until
from rigs.blocks import Block
from rigs.chains import TINY
from rigs.cluster import Consumer, Net, light, main
from rigs.turns import may_lead

TURNS = 10


async def case(net: Net) -> bool:
    light(net)
    slow, node, *others = nodes = net.members(4)
    slow.flags["serve_rate"] = "128KiB"
    net.schedule(lambda slot: nodes[slot % 4].key)
    await net.start(nodes)
    net.rules("egress", f"ip saddr {slow.host} meta l4proto udp ip length > 1000 drop")
    slot = net.tip() // 4 * 4
    large = Block(slow.key, slot, None, **(TINY if CONTROL else dict(sets=300, k=32)))
    for one in large.sets:
        assert await slow.submit(one.fragments, 30)
    net.lead(others, **TINY)
    tail = Consumer(node)

    await until(lambda: max(tail.blocks, default=0) > slot + 8, 60)
    answers, first = [], net.tip() // 4 * 4 + 5
    for own in range(first, first + 4 * TURNS, 4):
        await net.at(own)
        answers.append(await may_lead(node, node.key, own, 200))
    net.say(*answers)
    assert CONTROL or slot not in tail.blocks, "the block came too soon to tell"
    return sum("still getting" in str(it) for it in answers) > 2


main(case)
