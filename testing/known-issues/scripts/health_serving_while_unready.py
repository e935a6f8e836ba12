"""A ready member is cut off from all its peers, or its disk fills.

Exit 1 if `grpc.health.v1.Health` still says SERVING after Status has said "not ready" for 3 s.
The control has no fault.

Options: fault=cut|disk
"""

import asyncio
import subprocess

import grpc as stock

from rigs.api import fields
from rigs.basics import opt, sleep, until
from rigs.blocks import Key
from rigs.cluster import main


def health(node):
    with stock.insecure_channel(
        f"unix:{node.data}/api.sock", options=[("grpc.default_authority", "localhost")]
    ) as channel:
        return {1: "SERVING", 2: "NOT_SERVING"}[
            fields(channel.unary_unary("/grpc.health.v1.Health/Check")(b"", timeout=5))[1]
        ]


async def case(net):
    net.flags = dict(window_behind=10, log_limit="16MiB")
    nodes = net.members(3)
    node, keys = nodes[0], [Key("a"), Key("b"), Key("c")]
    if opt("fault", "cut") == "disk":
        node.data.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "none", node.data], check=True)
    net.schedule(lambda slot: keys[slot % 3])
    await net.start(nodes)

    async def chain():
        for slot in range(net.tip() + 1, 4000):
            await net.at(slot)
            net.send([f for one in net.block(slot, sets=4).sets for f in one.fragments], nodes)

    asyncio.ensure_future(chain())
    await sleep(2)
    assert health(node) == "SERVING"
    if opt("control", 0):
        await sleep(8)
        return health(node) != "SERVING" or not await node.ready()
    if opt("fault", "cut") == "cut":
        net.cut([node], nodes[1:])

    async def unready():
        if opt("fault", "cut") == "disk":
            subprocess.run(
                f"cat /dev/zero >> {node.data}/filler", shell=True, stderr=subprocess.DEVNULL
            )
        return not await node.ready()

    await until(unready, 40)
    await sleep(3)
    status, said = await node.status(), health(node)
    assert not status.get(2)
    net.say(f"Status: not ready ({status[3].decode()}). Health: {said}")
    return said == "SERVING"


main(case)
