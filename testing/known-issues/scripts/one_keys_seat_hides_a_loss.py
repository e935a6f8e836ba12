"""A standalone node with two seats misses a block that the validator needs, in a seat that stays
with one key.

Exit 1 if `status` does not say that the block is needed, so that no alert is raised.
With control=1, two keys take turns in that seat.
"""

from rigs.basics import CONTROL, until
from rigs.blocks import Block, Key
from rigs.cluster import Node, User, main

SEATS, FIRST, TIP = 2, 2000, 2060
LOST = FIRST + 6


async def case(net):
    keys = [Key(f"leader {n}") for n in range(3)]
    net.schedule(lambda slot: keys[[0, 2, 1 if CONTROL else 0, 2][slot % 4]])
    node = Node(net, "n", proposers=SEATS, tip="host", owners=1, log_limit="64MiB")
    assert await node.start()
    await node.set_tip(TIP)
    await node.set_root(FIRST - 1)
    user, heads = User(node, "--from-slot", FIRST), {}
    for slot in range(FIRST, TIP):
        seat = slot % SEATS
        heads[seat] = Block(net.leader[slot], slot, heads.get(seat), sets=1, k=2)
        if slot != LOST:
            assert await node.submit(heads[seat].sets[0].fragments)
    await until(lambda: TIP - 1 in user.blocks, 20)

    async def chain():
        return (await node.command("status"))[1][0]["chain"]

    async def names_it():
        return (await chain())["missing_ancestor"] == LOST

    await until(names_it, 20)
    return not (await chain())["ancestor_needed"]


main(case)
