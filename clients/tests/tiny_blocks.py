"""Logs a long chain in seconds. Each block is one set of two fragments: see docs/wire-format.md."""

import json
import struct
from functools import partial
from hashlib import sha256

from rig import CHAIN_VERSION, Node, Rig, wait_until

from keelway import Keypair, messages

PAYLOAD_BYTES = 1063
BLOCKS_PER_CALL = 100


def tiny_block(key: Keypair, slot: int, parent_id: bytes) -> tuple[bytes, list[bytes]]:
    """The id and fragments of an empty block on the slot before it."""
    data_head, parity_head = (
        struct.pack("<BQIHI", variant, slot, 0, CHAIN_VERSION, 0) for variant in (0x91, 0x61)
    )
    data = data_head + struct.pack("<HBH", min(slot, 1), 0xC0, 88) + bytes(PAYLOAD_BYTES)
    # With one fragment of each kind, the parity is a copy of the data.
    bodies = data + parent_id, parity_head + struct.pack("<HHH", 1, 1, 0) + data + parent_id
    leaves = [sha256(b"\0SOLANA_MERKLE_SHREDS_LEAF" + it).digest()[:20] for it in bodies]
    root = sha256(b"\1SOLANA_MERKLE_SHREDS_NODE" + b"".join(leaves)).digest()
    signature = key.sign(root)
    return root, [signature + bodies[0] + leaves[1], signature + bodies[1] + leaves[0]]


def has_blocks(node: Node, blocks: int) -> bool:
    return bool(node.client.status().blocks == blocks)


def node_with_long_chain(rig: Rig, blocks: int) -> Node:
    """It has a block in each slot from 1 on."""
    entries = [{"slot": slot, "leader": rig.identity} for slot in range(blocks + 1000)]
    rig.write("long.json", json.dumps({"leaderScheduleEntries": entries}).encode())
    node = rig.node("node", "--schedule=long.json", "--log-limit=1GiB").start()
    key, id = Keypair.read(rig.key), bytes(32)
    for first in range(1, blocks + 1, BLOCKS_PER_CALL):
        request, last = messages.SubmitFragmentsRequest(), min(first + BLOCKS_PER_CALL - 1, blocks)
        for slot in range(first, last + 1):
            id, fragments = tiny_block(key, slot, id)
            request.fragments.extend(fragments)
        node.client.set_tip(last)
        with node.client.stub() as stub:
            stub.SubmitFragments(request)
        # Or the window could move past them.
        wait_until("it has logged them", partial(has_blocks, node, last))
    return node
