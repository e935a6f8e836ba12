"""A caller reads the first part of a lone node's oldest block, and the rest after the trim.

Exit 1 if the call ends with `busy`, though nobody has the block. control=1 trims nothing.
"""

import grpc

from rigs.api import field, number_field
from rigs.basics import CONTROL, until
from rigs.chains import lone_with_consumer
from rigs.cluster import main


async def case(net):
    node, user, _ = await lone_with_consumer(net, log_limit="32MiB", owners=1)

    async def log_block(sets):
        await net.at(slot := max(net.tip(), net.head.slot if net.head else 0) + 1)
        block = net.block(slot, sets=sets, k=32)
        for one in block.sets:
            assert await node.submit(one.fragments, 30)
        await until(lambda: slot in user.blocks, 30)
        return block

    oldest = await log_block(300)
    # Without its probe of the link, gRPC reads only a little ahead of its caller.
    options = [("grpc.default_authority", "localhost"), ("grpc.http2.bdp_probe", 0)]
    channel = grpc.insecure_channel(f"unix:{node.data}/api.sock", options)
    request = number_field(1, oldest.slot) + field(2, bytes.fromhex(oldest.id))
    parts = channel.unary_stream("/keelway.v1.Keelway/FetchBlock")(request)
    next(parts)
    while not CONTROL and (await node.command("fetch", oldest.slot, oldest.id))[0] == 0:
        await log_block(200)
    if not CONTROL:
        # The trim must also pass the parts that are still to be read.
        await log_block(300)
    try:
        net.say("it got", sum(map(len, parts)), "more bytes")
    except grpc.RpcError as error:
        net.say(error.code().name, error.details())
        return CONTROL or error.code() != grpc.StatusCode.NOT_FOUND
    assert CONTROL, "the whole block was read before the trim"
    return False


main(case)
