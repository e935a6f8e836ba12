"""Five listed members, a spare of the second, and an old block that only one node holds."""

import os
import signal

os.environ |= {"GRPC_ENABLE_FORK_SUPPORT": "0", "GRPC_VERBOSITY": "NONE"}
import grpc

from rigs.api import varint
from rigs.basics import within
from rigs.blocks import Block
from rigs.cluster import Consumer, Node


async def cluster(net, holder):
    """`holder` is a place among the members, or 5 for the spare."""
    net.flags = dict(window_behind=20, owners=1, log_limit="64MiB")
    members = net.members(5)
    net.schedule(lambda slot: members[slot // 2 % 5].key)
    spare = Node(net, "spare", primary=members[1].key.text)
    members[1].flags["spares"] = spare.key.text
    node, slot = net.nodes[holder], net.tip() - 400
    await node.start(
        peers=None, identity=None, primary=None, genesis_unix_ms=net.genesis_ms + 160_000
    )
    block, tail = Block(net.leader[slot], slot, None, sets=1, k=4), Consumer(node)
    assert await node.submit(block.sets[0].fragments) and await within(lambda: tail.blocks, 10)
    await tail.stop()
    await node.stop(signal.SIGTERM)
    await net.start(net.nodes)
    net.lead(members, sets=1, k=2)
    return members, spare, block


def connect(node):
    options = [("grpc.default_authority", "localhost"), ("grpc.use_local_subchannel_pool", 1)]
    return grpc.aio.insecure_channel(f"unix:{node.data}/api.sock", options=options)


async def fetch(way, block):
    """The call's status code."""
    request = b"\x08" + varint(block.slot) + b"\x12\x20" + bytes.fromhex(block.id)
    try:
        [_ async for _ in way.unary_stream("/keelway.v1.Keelway/FetchBlock")(request, timeout=40)]
    except grpc.RpcError as error:
        return error.code().name
    return "OK"
