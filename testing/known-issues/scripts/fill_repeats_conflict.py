"""A fill gets a slot's conflict from History, and then moves to the node that logged it.

Exit 1 if the conflict comes twice with no `maybe_had`. In the control the consumer stays.
"""

import asyncio

from rigs.basics import CONTROL, sleep, until
from rigs.blocks import Block, Key
from rigs.cluster import Consumer, main


async def case(net):
    old, new = net.members(2)
    leader = Key("leader")
    net.schedule(lambda slot: leader)
    net.flags["window_behind"] = 8
    await old.start()
    nodes, split = [old], net.tip() + 6

    async def lead():
        for slot in range(net.tip() + 1, split + 200):
            await net.at(slot)
            parent = net.head
            net.send(net.block(slot, sets=1, k=4).sets[0].fragments, nodes)
            if slot == split:
                await sleep(0.2)
                net.send(Block(leader, slot, parent, sets=1, k=4).sets[0].fragments, nodes)

    leading = asyncio.ensure_future(lead())
    await net.at(split + 22)
    await new.start()
    nodes.append(new)
    await until(new.ready, 15)
    consumer = Consumer(new, "--from-slot", split - 2, fill=True)
    await until(lambda: {split, split + 25} <= set(consumer.blocks), 15)
    if not CONTROL:
        await consumer.move(old)
    await sleep(4)
    leading.cancel()
    conflicts = [event for event in consumer.events if event["event"] == "conflict"]
    net.say([(event["seq"], event.get("maybe_had")) for event in conflicts])
    return sum(not event.get("maybe_had") for event in conflicts) > 1


main(case)
