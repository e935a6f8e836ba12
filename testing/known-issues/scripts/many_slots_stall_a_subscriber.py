"""A lone node with 32 seats gets 33,000 blocks of one small set each, which fill the log's first
segment. Its subscriber must have them all 5 s after the last. Control: 25,000 blocks.
"""

from rigs.basics import now, opt, sleep, within
from rigs.blocks import Block, Key
from rigs.cluster import Node, User, main, write_leaders

SEATS, ROUND_MS, FIRST = 32, 50, 3200


async def case(net):
    keys, count = [Key(f"seat{i}") for i in range(SEATS)], 25_000 if opt("control", 0) else 33_000
    write_leaders(net.folder / "schedule.json", {it: keys[it % SEATS] for it in range(80_000)})
    net.genesis_ms = int(1000 * now()) - (FIRST + count) // SEATS * ROUND_MS
    node = Node(net, "n", proposers=SEATS, slot_ms=ROUND_MS)
    await net.start([node])
    user, heads = User(node), {}
    for slot in range(FIRST, FIRST + count):
        seat = slot % SEATS
        heads[seat] = Block(keys[seat], slot, heads.get(seat), sets=1, k=2)
        net.send(heads[seat].sets[0].fragments, [node])
        await sleep(0.005 * (seat == 0))
    has_all = await within(lambda: len(user.blocks) == count, 5)
    print(f"the subscriber has {len(user.blocks)} of {count} blocks")
    assert (await node.status())[15] == count
    return not has_all


main(case)
