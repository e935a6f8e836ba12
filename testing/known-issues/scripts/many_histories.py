"""Four members hold an old chain, and one of them also a fork block in a skipped slot. All the
others call History at once.

Exit 1 if a call ends well without the fork block, though its holder is up. control=1: four members
call. It needs 6 GB of memory, and keeps to four cores, since only overloaded nodes show it.

Options: nodes=240 rounds=2
"""

import asyncio
import collections
import os

from rigs.basics import FIRST, opt, sleep, until
from rigs.chains import leaders
from rigs.cluster import main

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])


async def case(net):
    net.flags = dict(log_limit="8MiB", owners=1, window_behind=10, memory_limit="256MiB")
    nodes = net.members(opt("nodes", 240))
    holders, others = nodes[:4], nodes[4:]
    for holder in holders:
        holder.flags |= dict(window_behind=300, memory_limit="512MiB", log_limit="64MiB")
    leaders(net)
    for at in range(0, len(nodes), 20):
        await asyncio.gather(*(n.start() for n in nodes[at : at + 20]))
    for n in nodes:
        await until(n.ready, 60)
    for holder in holders:
        await holder.set_root(FIRST - 200)
    fork = FIRST - 147
    old = [net.block(s, sets=1, k=4) for s in range(FIRST - 150, FIRST - 140) if s != fork]
    net.cut(holders[:1], holders[1:])
    for holder in holders:
        assert await holder.submit([f for block in old for f in block.sets[0].fragments])
    assert await holders[0].submit(net.block(fork, parent=old[2], sets=1, k=4).sets[0].fragments)
    await sleep(2)

    async def ask(node):
        code, lines, _ = await node.command("history", old[0].slot, old[-1].slot, patience=45)
        return code, any(line["slot"] == fork for line in lines if "sha256" in line)

    wrong = 0
    for _ in range(opt("rounds", 2)):
        results = await asyncio.gather(*map(ask, others[:4] if opt("control", 0) else others))
        net.say("calls by exit code and fork block:", dict(collections.Counter(results)))
        wrong += results.count((0, False))
    return wrong


main(case)
