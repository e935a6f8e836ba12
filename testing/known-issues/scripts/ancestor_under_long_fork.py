"""A lone node misses block P, gets a fork of 34 blocks in a row that passes over it, misses P's
child M, and gets M's children. Both M and P are ancestors of delivered blocks, so both must
end. Control: the fork has 20 blocks.
"""

from rigs.basics import opt, spans
from rigs.blocks import Block, Key
from rigs.cluster import Node, User, main


async def case(net):
    keys = [Key(f"leader{i}") for i in range(4)]
    net.schedule(lambda slot: keys[slot % 4])
    node = Node(net, "n", window_behind=8, log_limit="64MiB")
    await net.start([node])
    first = net.tip() + 1
    user = User(node, "--from-slot", first)
    p = first + 2
    m = p + 1 + (20 if opt("control", 0) else 34)
    for slot in range(first, m + 22):
        await net.at(slot)
        if slot == p:
            missed = Block(net.leader[p], p, net.head)
        elif slot == m:
            net.block(m, missed)
        else:
            net.send(net.block(slot, sets=1).sets[0].fragments, [node])
    assert m + 20 in user.blocks
    net.say(f"missed {p} and {m}; gaps: {spans(user.gaps())}")
    return not {p, m} <= user.gaps()


main(case)
