"""Two members have 16 seats at 50 ms. One is cut off while the other gets tiny blocks for most
of the window. The cut heals once the oldest of those have left the window.

Exit 1 if it lacks a block 27 s later. With control=1, the cut heals before any has left.
"""

from rigs.basics import CONTROL, now, until, within
from rigs.blocks import Key, flat
from rigs.cluster import main
from rigs.rounds import Rounds

SEATS, ROUNDS, WINDOW_ROUNDS = 16, 1000, 1200


async def blocks(node):
    return (await node.status()).get(15, 0)


async def has_all(node):
    return await blocks(node) == len(node.net.signed)


async def case(net):
    holder, node = nodes = net.members(2)
    net.flags |= dict(owners=1, log_limit="1GiB")
    keys = [Key(f"leader {n}") for n in range(SEATS)]
    rounds = Rounds(net, SEATS, 50, lambda slot: keys[slot % SEATS], seconds=120)
    await net.start(nodes)
    net.cut([holder], [node])
    first = rounds.current() - ROUNDS + 100
    for number in range(first, first + ROUNDS):
        slots = await rounds.wait_for(number)
        assert await holder.submit([flat(rounds.block(it, k=1))[0] for it in slots], 20)
    await until(lambda: has_all(holder), 20)
    if not CONTROL:
        await rounds.wait_for(first + WINDOW_ROUNDS + 40)
    net.heal()
    healed = now()
    came = await within(lambda: has_all(node), 27)
    net.say(f"after {now() - healed:.0f} s it has {await blocks(node)} of {len(net.signed)} blocks")
    return not came


main(case)
