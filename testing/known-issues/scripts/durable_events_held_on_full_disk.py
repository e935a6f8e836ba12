"""A lone node whose writes take 30 ms (strace), so that its commits overlap, gets a steady load.
Another program fills the disk again and again. In each stall, a consumer that has been
connected all along must have every event that a new subscription is given. About one stall in
seventeen shows the fault, so a run can miss it. Control: fast writes.

Options: seconds=130
"""

import asyncio
import subprocess

from rigs.api import Stock
from rigs.basics import now, opt, sleep
from rigs.big_blocks import Big
from rigs.blocks import Key
from rigs.cluster import Node, main
from rigs.disks import free_disk, give_disk, stall


async def case(net):
    key = Key("leader")
    net.schedule(lambda slot: key)
    node = Node(net, "n0", log_limit="1GiB")
    give_disk(node, 1400)
    await net.start([node])
    old = Stock(node, "live")
    held = []
    calls = "pwrite64,pwritev,pwritev2"
    if not opt("control", 0):
        subprocess.Popen(
            [
                "strace",
                "-f",
                "-qq",
                "-o",
                "/dev/null",
                "-p",
                str(node.process.pid),
                "-e",
                f"trace={calls}",
                "-e",
                f"inject={calls}:delay_enter={opt('ms', 30)}ms",
            ],
            stderr=subprocess.DEVNULL,
        )

    async def load():
        slot, parent = net.tip(), None
        while True:
            slot += 1
            parent = Big(key, slot, parent, 80)
            await net.at(slot)
            for one in parent.sets:
                net.send(one.fragments[16:48], [node])
                await sleep(0.004)
            parent.forget()

    _task = asyncio.ensure_future(load())
    end = now() + opt("seconds", 130)
    while now() < end and not any(held):
        await sleep(1.5)
        try:
            await asyncio.wait_for(stall(node), 10)
        except TimeoutError:
            # A log that can reuse its own files needs no room, and does not stall.
            free_disk(node)
            continue
        await sleep(0.6)
        had = old.events[-1]["seq"]
        new = Stock(node, old.cursor)
        await sleep(0.4)
        new.close()
        if new.events:
            await sleep(5)
        held.append(len(new.events) * (old.events[-1]["seq"] == had))
        free_disk(node)
    net.say("durable events that the connected consumer lacked in each stall, for 5 s:", held)
    assert any(held) or len(held) >= 5, "too few stalls"
    return any(held)


main(case)
