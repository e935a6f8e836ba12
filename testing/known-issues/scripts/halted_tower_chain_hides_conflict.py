"""Under Solana's rules, a leader signs a Tower block, and then another version with an Alpenglow
header. The chain halts.

Exit 1 if the node reports no conflict. With control=1, the chain goes on under Tower.
"""

from rigs.alpenglow import Alpenglow
from rigs.basics import CONTROL, until, within
from rigs.chains import TINY, lone, send_next
from rigs.cluster import main
from rigs.readers import Reader


async def case(net):
    node = await lone(net, rules="solana")
    tail = Reader(node, "tail", "--from-slot", net.tip())
    await send_next(net, [node], 1, **TINY)
    slot = net.head.slot
    await until(lambda: tail.of(slot, "block"), 30)
    net.send(Alpenglow(net.leader[slot], slot, None).set.data[:1], [node])
    await send_next(net, [node], 12 * CONTROL, **TINY)
    return not await within(lambda: tail.of(slot, "conflict"), 10)


main(case)
