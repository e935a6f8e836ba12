"""A new observer follows a chain whose first 40 blocks only the two members hold. Meanwhile
others=6 programs fetch blocks from it that nobody has.

Exit 1 if the follower takes over 5 s. control=1 leaves out the others. at=member has a wiped member
in the observer's place, and at=spare a spare. silent=1 adds a member that is paused, which makes
each search in vain last long.
"""

import asyncio
import collections
import os

from rigs.basics import CONTROL, now, opt, sleep, within
from rigs.blocks import flat
from rigs.cluster import Node, main
from rigs.records import Recorder

SILENT = opt("silent", 0)


async def fetch_in_vain(node, slot):
    while True:
        await node.command("fetch", slot, os.urandom(32).hex())


async def case(net):
    net.flags |= dict(owners=1, log_limit="64MiB", window_behind=4, window_ahead=50)
    net.versions, members = collections.defaultdict(list), net.members(3 + SILENT)
    net.schedule(lambda slot: members[slot % 2].key)
    *members, node = members
    if opt("at", "observer") == "observer":
        for it in members:
            it.flags["observers"] = 2
        upstreams = [f"{it.host}:8002" for it in members]
        node = Node(net, "observer", upstream=upstreams, peers=None, identity=None)
    elif opt("at", "observer") == "spare":
        node = Node(net, "spare", primary=members[0].key.text)
        members[0].flags["spares"] = node.key.text
    await net.start(members)
    first = net.tip() + 1
    for slot in range(first, first + 45):
        net.versions[slot].append(net.block(slot, sets=1))
        net.send(flat(net.head), members)
        await sleep(0.02)
    await net.at(net.head.slot)
    await net.start([node])
    if SILENT:
        members[2].pause()
    others = [
        asyncio.ensure_future(fetch_in_vain(node, first))
        for _ in range(0 if CONTROL else opt("others", 6))
    ]
    await sleep(1)
    began, user = now(), Recorder(net, "follow", [node], "follow", "--from-slot", first)
    await within(lambda: len(user.blocks) == len(net.signed), 10)
    net.say(f"{len(user.blocks)} blocks in {now() - began:.1f} s, beside {len(others)} others")
    return now() > began + 5


main(case)
