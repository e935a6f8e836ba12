"""Under Solana's rules, a node has lost the first set of a Tower block. The switch to Alpenglow
discards that block, and its honest leader makes the slot again with a header.

Exit 1 if the node reports a conflict. With control=1, it has nothing of the Tower block.
"""

import struct

from rigs.basics import CONTROL, until
from rigs.blocks import any_set
from rigs.chains import TINY, lone, send_next
from rigs.cluster import main
from rigs.readers import Reader


async def case(net):
    node = await lone(net, rules="solana")
    tail = Reader(node, "tail", "--from-slot", net.tip())
    await send_next(net, [node], 2, **TINY)
    slot = net.head.slot + 1
    await net.at(slot)
    header = bytes(8) + bytes([1, 0, 1, 41, 0, 1]) + struct.pack("<Q", slot - 1) + bytes(32)
    rest = any_set(net.leader[slot], slot, 4, 4, 4, 4, chained=b"t" * 32, last=True)
    first = any_set(net.leader[slot], slot, 4, 4, chained=bytes.fromhex(net.head.id), begins=header)
    for one in [first] if CONTROL else [rest, first]:
        net.send(one.data + one.parity, [node])
    await net.at(slot + 1)
    await send_next(net, [node], 2, **TINY)
    await until(lambda: tail.of(net.head.slot, "block"), 30)
    return bool(tail.of(slot, "conflict"))


main(case)
