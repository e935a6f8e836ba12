"""A chain whose blocks have Alpenglow's headers."""

import hashlib
import struct

from rigs.basics import sleep
from rigs.blocks import any_set


class Alpenglow:
    """A block of one set, which chains to its parent's root, or with `chains_id` to its id."""

    def __init__(self, key, slot, parent, chains_id=False):
        parent_slot, parent_id = (parent.slot, parent.id) if parent else (slot - 1, bytes(32))
        named = struct.pack("<Q", parent_slot) + parent_id
        chained = parent_id if chains_id or not parent else parent.set.root
        header = bytes(8) + bytes([1, 0, 1, 41, 0, 1]) + named
        self.slot = slot
        self.set = any_set(
            key, slot, 4, 4, chained=chained, offset=slot - parent_slot, last=True, begins=header
        )
        last_leaf = hashlib.sha256(named + struct.pack("<I", 1)).digest()
        self.id = hashlib.sha256(
            b"\x01SOLANA_MERKLE_SHREDS_NODE" + self.set.root[:20] + last_leaf[:20]
        ).digest()


async def lead(net, nodes, blocks, chains_id=False, behind=0):
    """Adds a block to `blocks` in each slot from so many `behind` on, and sends it to the nodes."""
    for slot in range(net.tip() + 1 - behind, 4000):
        await net.at(slot)
        await sleep(0.01)
        blocks.append(Alpenglow(net.leader[slot], slot, blocks[-1] if blocks else None, chains_id))
        net.send(blocks[-1].set.data + blocks[-1].set.parity, nodes)
