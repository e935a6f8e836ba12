"""A member feeds 1 + `others` observers, and has logged the version of a slot that the chain
does not use. Another member has the chain's version, and
a third is down. Programs at the other observers keep calling `keelway fetch` for blocks that
nobody has, three at a time.
Exit 1 if the first observer's follower lacks the chain's version after `patience` seconds. In
the control nobody calls `fetch`.

Options: others=10 down=1 patience=40
"""

import asyncio
import os

from rigs.basics import CONTROL, now, opt, sleep, within
from rigs.chains import chain_to, leaders
from rigs.cluster import Node, main
from rigs.mock_peer import sign
from rigs.readers import Reader, story


async def case(net):
    leaders(net, 4)
    net.flags = dict(owners=1, log_limit="64MiB")
    upstream, holder, dead = members = net.members(3)
    upstream.flags = dict(observers=16)
    own, *others = observers = [
        Node(net, f"o{n}", upstream=f"{upstream.host}:8002", peers=None, identity=None)
        for n in range(1 + opt("others", 10))
    ]
    await net.start(members)
    await net.start(observers)
    if opt("down", 1):
        net.cut([dead], [upstream, holder], "dead")

    async def fetches(node):
        while True:
            await node.command("fetch", 900, os.urandom(32).hex())

    for node in others * 3 * (not CONTROL):
        asyncio.ensure_future(fetches(node))
        await sleep(0.1)
    await sleep(3)
    net.cut(members, members)
    await net.at(slot := net.tip() + 1)
    follower = Reader(own, "follow", "--from-slot", slot)
    net.send(sign(net, slot, None).fragments(), [upstream])
    net.send((block := sign(net, slot, None)).fragments(), [holder, dead])
    await sleep(0.2)
    net.heal()
    began = now()
    chain_to(net, lambda slot: members)
    await within(lambda: follower.has(block), opt("patience", 40))
    has = follower.has(block)
    net.say(
        f"after {now() - began:.0f} s the follower has {len(follower.blocks())} blocks, and "
        f"of slot {slot}:",
        story(follower, slot),
    )
    net.say("fetch at that observer:", (await own.command("fetch", slot, block.id))[::2])
    assert (await upstream.command("fetch", slot, block.id))[0] == 0
    return not has


main(case)
