"""A node's log has grown to 1.4 GiB. The node is run once with a `log-limit` of 400 MiB, and other
files take most of the room that this frees. It is then started with its usual limit, and its
own log fills the 650 MiB that are left. Nothing else writes to the disk. Needs 2.5 GB of
memory.

Exit 1 if the node stops logging for good, and does not trim. In the control, the limit in
between is 560 MiB.
"""

import asyncio
import os
import signal

from rigs.basics import opt, sleep, until, within
from rigs.big_blocks import Big, put
from rigs.cluster import Consumer, Node, main
from rigs.disks import give_disk


async def case(net):
    node = Node(net, "node", log_limit="1550MiB", window_behind=8)
    net.schedule(lambda slot: node.key)
    give_disk(node, 2000)
    await net.start([node])
    sets = 1200

    def size():
        return sum(file.stat().st_size for file in (node.data / "log").iterdir()) >> 20

    async def lead():
        head, slot = None, net.tip()
        while True:
            slot = max(slot + 1, net.tip())
            await net.at(slot)
            block = await asyncio.to_thread(Big, node.key, slot, head, sets)
            if await put(node, block, 1):
                head = block
            block.forget()

    asyncio.ensure_future(lead())
    await until(lambda: len(list(node.data.glob("log/*.segment"))) >= 44, 110)
    sets = 600
    await node.stop(signal.SIGTERM)
    await node.start(log_limit="560MiB" if opt("control", 0) else "400MiB")
    await sleep(4)
    await node.stop(signal.SIGTERM)
    disk = os.statvfs(node.disk)
    with (node.disk / "other").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, disk.f_bavail * disk.f_frsize - (650 - size() << 20))
    await node.start()
    await sleep(20)
    tail = Consumer(node, "--live")
    goes_on = await within(lambda: len(tail.blocks) > 3, 10)
    await node.stop()
    net.say(
        f"the log has {size()} MiB; blocks still come: {goes_on};",
        *[
            line[28:].replace(str(node.folder), "")
            for line in (node.folder / "log").read_text().splitlines()
            if "ERROR" in line
        ],
    )
    return not goes_on


main(case)
