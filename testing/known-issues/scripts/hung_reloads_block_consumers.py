"""A node has read its schedule from a named pipe, so each reload waits on that file, as it would
on a hung network mount. `keelway reload` is tried up to twelve times, and given up each time.
New subscriptions and fetches from the node's own log must still work (the host's plumbing
stalls nothing). Control: no reloads.

Options: owners=N
"""

import asyncio
import os
import subprocess

from rigs.api import Stock
from rigs.basics import opt, sleep, within
from rigs.blocks import Key
from rigs.chains import give
from rigs.cluster import Node, User, main
from rigs.commands import cli


async def case(net):
    key = Key("leader")
    net.schedule(lambda slot: key)
    pipe = net.folder / "pipe.json"
    os.mkfifo(pipe)
    subprocess.Popen(["cp", net.folder / "schedule.json", pipe])
    node = Node(net, "n0", schedule=pipe, log_limit="64MiB", owners=opt("owners", 0) or None)
    await net.start([node])
    user = User(node)
    await sleep(1)
    first = net.tip() + 1
    for count in range(1, 13):
        if not opt("control", 0):
            await cli(net, "reload", "--data-dir", node.data, patience=0.5)
        await net.at(first + count)
        block = net.block(first + count)
        await give(net, block, node)
        is_live = await within(lambda: block.slot in user.blocks, 5)
        new = Stock(node, block.slot)
        is_served, (code, _, _) = await asyncio.gather(
            within(lambda: bool(new.ended()), 20),
            node.command("fetch", block.slot, block.id, patience=20),
        )
        new.close()
        if not is_served or code != 0:
            break
    net.say(
        (
            f"after {count} rounds: the old subscription works: {is_live}; a new one: "
            f"{is_served}; fetch exits {code}; ready: {await node.ready()}; status exits"
        ),
        (await cli(net, "status", "--data-dir", node.data))[0],
    )
    return not is_served or code != 0


main(case)
