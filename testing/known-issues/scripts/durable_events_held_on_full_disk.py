"""A lone node whose writes take 30 ms (strace), so that its commits overlap, gets a steady load.
Another program fills the disk again and again. In each stall, a consumer that has been
connected all along must have every event that a new subscription is given. About one stall in
seventeen shows the fault, so a run can miss it. Control: fast writes.

It also exits 1 if the node neither delivers nor reports a stall, or stays stalled once there is
room. A log at its floor may reuse its files and never stall, and the run then starts a new one.

Options: seconds=130
"""

import asyncio

from rigs.api import Stock
from rigs.basics import CONTROL, now, opt, sleep, within
from rigs.big_blocks import Big
from rigs.blocks import Key
from rigs.cluster import Node, main
from rigs.disks import free_disk, give_disk, slow_writes, stall

SECONDS = opt("seconds", 130)


async def start(net, node):
    await net.start([node])
    if not CONTROL:
        slow_writes(node, opt("ms", 30))
    return Stock(node, "live")


async def delivers(consumer, seconds):
    count = len(consumer.slots("block"))
    return await within(lambda: len(consumer.slots("block")) > count, seconds)


async def keep_full(node, consumer):
    """Says whether the node "stalls", "delivers" all the same, or does "neither"."""
    filling, deadline = asyncio.ensure_future(stall(node)), now() + 40
    try:
        await asyncio.wait([filling], timeout=15)
        while not filling.done():
            if now() > deadline:
                return "neither"
            if await delivers(consumer, 1) and not filling.done():
                return "delivers"
        filling.result()
        return "stalls"
    finally:
        filling.cancel()


async def case(net):
    key = Key("leader")
    net.schedule(lambda slot: key)
    node = Node(net, "n0", log_limit="1GiB")
    give_disk(node, 1400)
    old = await start(net, node)
    held = []

    async def load():
        slot, parent = net.tip(), None
        while True:
            slot = max(slot + 1, net.tip())
            parent = Big(key, slot, parent, 80)
            await net.at(slot)
            for one in parent.sets:
                net.send(one.fragments[16:48], [node])
                await sleep(0.004)
            parent.forget()

    _task = asyncio.ensure_future(load())
    end = now() + SECONDS
    while now() < end and not any(held):
        has_resumed, _ = await asyncio.gather(delivers(old, 40), sleep(1.5))
        if not has_resumed:
            net.say("no block for 40 s, though the disk has room")
            return True
        outcome = await keep_full(node, old)
        if outcome == "neither":
            net.say("the disk is full, and the node neither delivers nor reports a stall")
            return True
        if outcome == "delivers":
            old.close()
            await node.stop()
            free_disk(node)
            node.wipe()
            old = await start(net, node)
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
    assert any(held) or len(held) >= SECONDS // 20, "too few stalls"
    return any(held)


main(case)
