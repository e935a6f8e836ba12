"""A node has a log of 2 GiB, in 64 files, on a drive that takes 25 ms for a flush. It is restarted
with `log-limit` lowered to 256 MiB, and is ready. Blocks of 6 MB then come by UDP in each slot.
Needs root, FUSE, a loop device and 3 GB of memory.

Exit 1 if a block is lost, or comes over 1.5 s after its last packet. The control has a full log
of 256 MiB from the first start.
"""

import asyncio
import signal

from rigs.basics import now, opt, sleep, within
from rigs.big_blocks import Big
from rigs.cluster import Consumer, Node, main
from rigs.disks import Drive
from rigs.log_files import segments


async def case(net):
    node = Node(net, "node", log_limit="256MiB" if opt("control", 0) else "2GiB")
    net.schedule(lambda slot: node.key)
    head, slot = None, net.tip() - 1
    with Drive(node, 2600) as drive:
        await net.start([node])
        while int(segments(node)[-1].stem) < (24 if opt("control", 0) else 62):
            await net.at(slot := max(slot + 1, net.tip()))
            head = await asyncio.to_thread(Big, node.key, slot, head, 1200)
            for first in range(0, head.n, 32):
                assert await node.submit(
                    [it for one in head.sets[first : first + 32] for it in one.fragments[::2]], 20
                )
            head.forget()
        await sleep(1)
        await node.stop(signal.SIGTERM)
        drive.tell("flush", 25_000)
        assert await node.start(log_limit="256MiB") and await within(node.ready, 20)
        tail, sent = Consumer(node, "--from-slot", slot + 1), {}
        for _ in range(20):
            await net.at(slot := max(slot + 1, net.tip()))
            head = await asyncio.to_thread(Big, node.key, slot, head, 200)
            for one in head.sets:
                net.send(one.fragments[::2], [node])
                await sleep(0)
            sent[slot] = now()
            head.forget()
        await within(lambda: set(sent) <= set(tail.blocks), 15)
        drive.tell("flush", 0)
        delays = [
            round(tail.blocks[slot]["at"] - at, 1) if slot in tail.blocks else None
            for slot, at in sent.items()
        ]
        net.say(
            "seconds from each block's last packet to its event:",
            delays,
            *[it[3] for it in tail.exits],
            [
                line[28:]
                for line in (node.folder / "log")
                .read_text()
                .replace(str(node.folder), "")
                .splitlines()
                if "INFO" not in line
            ][:3],
        )
        return any(it is None or it > 1.5 for it in delays)


main(case)
