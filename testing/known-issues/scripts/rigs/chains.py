"""Leaders and hosts that feed nodes a chain."""

import asyncio
import json

from rigs.basics import sleep, until
from rigs.blocks import Key
from rigs.cluster import Consumer, Node


async def give(net, block, *nodes):
    for one in block.sets:
        net.send(one.fragments, nodes)
        await sleep(0.002)


async def lone(net, leaders=3, **flags):
    keys = [Key(f"leader{n}") for n in range(leaders)]
    net.schedule(lambda slot: keys[slot % leaders])
    node = Node(net, "n0", **{"log_limit": "64MiB"} | flags)
    await net.start([node])
    return node


def write_schedule(net, path, first, end):
    draft = path.with_suffix(".tmp")
    draft.write_text(
        json.dumps(
            {
                "epoch": 0,
                "leaderScheduleEntries": [
                    {"slot": s, "leader": net.leader[s].text} for s in range(first, end)
                ],
            }
        )
    )
    draft.rename(path)


def broadcast(net, to, skip=lambda slot: False, **shape):
    """One chain, whose leaders are no members. Each block goes by UDP to the nodes that `to`
    gives."""

    async def run():
        slot = net.tip()
        while True:
            slot += 1
            await net.at(slot)
            if not skip(slot):
                net.send([f for one in net.block(slot, **shape).sets for f in one.fragments], to())

    return asyncio.ensure_future(run())


TINY = dict(sets=1, k=2)


def send(net, block, nodes):
    for one in block.sets:
        net.send(one.fragments, nodes)


def leaders(net, count=3, turn=1):
    keys = [Key(f"leader {n}") for n in range(count)]
    net.schedule(lambda slot: keys[slot // turn % count])
    return keys


def chain(net, nodes, **shape):
    """A block in each slot from the next on, sent straight to whichever nodes are in the list at
    that time."""

    async def go():
        slot = net.tip()
        while slot < 3990:
            slot += 1
            await net.at(slot)
            send(net, net.block(slot, **(shape or TINY)), nodes)

    return asyncio.ensure_future(go())


async def give_tip(net, nodes):
    """Sets `net.slot` as these nodes' tip. Calls take turns, or an older tip could come last."""
    async with net.tip_turns[tuple(nodes)]:
        await asyncio.gather(*(n.set_tip(net.slot) for n in nodes if n.up))


def host(net, nodes):
    """Sets `net.slot` as these nodes' tip, again and again."""

    async def go():
        while True:
            await give_tip(net, nodes)
            await sleep(0.3)

    return asyncio.ensure_future(go())


async def send_blocks(net, node, tail, count, **shape):
    first = net.tip() + 1
    for slot in range(first, first + count):
        await net.at(slot)
        for one in net.block(slot, **shape).sets:
            net.send(one.fragments, [node])
            await sleep(0.003)
    await until(lambda: slot in tail.blocks, 5)
    return list(range(first, first + count))


async def lone_with_consumer(net, **flags):
    """A node without peers, its consumer, and the key that leads every slot."""
    key = Key("leader")
    net.schedule(lambda slot: key)
    node = Node(net, "n0", **{"log_limit": "256MiB"} | flags)
    await net.start([node])
    return node, Consumer(node), key


def chain_to(net, to, sets=2, k=4):
    """Signs a block in each slot, and sends it to the nodes `to(slot)`. None skips the slot."""

    async def run():
        for slot in range(net.tip() + 1, 4000):
            await net.at(slot)
            if (nodes := to(slot)) is not None:
                send(net, net.block(slot, sets=sets, k=k), nodes)

    return asyncio.ensure_future(run())


async def send_next(net, nodes, count, **shape):
    """Sends a block in each of the next free slots."""
    for _ in range(count):
        await net.at(slot := max(net.tip(), net.head.slot if net.head else 0) + 1)
        await give(net, net.block(slot, **shape), *nodes)


async def start_fed(net, node):
    """Starts a small node, and returns the task that sends it a block in each slot."""
    leaders(net, 1)
    node.flags |= dict(owners=1, log_limit="128MiB")
    await net.start([node])
    return chain(net, [node], sets=1, k=4)
