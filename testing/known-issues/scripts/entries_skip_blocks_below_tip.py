"""The chain is ten slots behind the node's clock. A client of entries connects, and blocks go on.

Exit 1 if it lacks a block whose every fragment came after it had connected. In the control another
client has been connected since before the chain fell behind. Options: behind=10
"""

import asyncio
import contextlib

from rigs.api import fields
from rigs.basics import CONTROL, opt, spans, until
from rigs.blocks import Version
from rigs.chains import leaders
from rigs.cluster import Consumer, Node, main
from rigs.remote import channel, open_ports


async def case(net):
    leaders(net)
    node, behind, chain = Node(net, "node", log_limit="64MiB"), opt("behind", 10), []
    open_ports(net, [node], api=False, entries=True)
    await net.start([node])

    async def connect():
        way = channel(node, "entries")
        call = way.unary_stream("/shredstream.ShredstreamProxy/SubscribeEntries")(b"")
        await call.initial_metadata()
        return way, call

    async def lead(count):
        for _ in range(count):
            slot = chain[-1].slot + 1 if chain else net.tip() + 1
            await net.at(slot + behind)
            chain.append(Version(net.leader[slot], slot, chain[-1] if chain else None, k=4))
            net.send(chain[-1].fragments(), [node])

    _other = CONTROL and await connect()
    tail = Consumer(node)
    await lead(10)
    await until(lambda: chain[-1].slot in tail.blocks, 30)
    _way, call = await connect()
    await lead(behind + 5)
    lacking = {it.slot for it in chain[10:]}
    with contextlib.suppress(TimeoutError):
        while lacking:
            slot = fields(await asyncio.wait_for(call.read(), 20))[1]
            assert CONTROL or slot >= chain[10].slot, "a block from before it connected"
            lacking.discard(slot)
    net.say("it connected before slot", chain[10].slot, "and lacks", spans(lacking))
    return lacking


main(case)
