"""One member alone holds an old block. All the others fetch it by id at once, for each of ROUNDS
blocks.

Exit 1 if a fetch fails or takes over 30 s. control=1: four members fetch. It needs 6 GB of
memory, and keeps to four cores, since the fault shows only on overloaded nodes.

Options: nodes=240 rounds=2
"""

import asyncio
import collections
import os
from pathlib import Path

from rigs.basics import FIRST, now, opt, sleep, until
from rigs.chains import leaders
from rigs.cluster import main

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])


async def case(net):
    net.flags = dict(log_limit="8MiB", owners=1, window_behind=10, memory_limit="256MiB")
    holder, *others = nodes = net.members(opt("nodes", 240))
    holder.flags |= dict(window_behind=150, memory_limit="512MiB")
    leaders(net)
    for at in range(0, len(nodes), 20):
        await asyncio.gather(*(n.start() for n in nodes[at : at + 20]))
    for n in nodes:
        await until(n.ready, 60)
    await holder.set_root(FIRST - 120)
    net.say("all are ready")
    failed = 0
    for n in range(opt("rounds", 2)):
        block = net.block(FIRST - 100 + n, parent=None, sets=8)
        assert await holder.submit([f for one in block.sets for f in one.fragments])
        await sleep(1)

        async def fetch(node):
            began = now()
            code, lines, said = await node.command("fetch", block.slot, block.id, patience=30)
            return code == 0 and lines[0]["sha256"] == block.sha, now() - began, said[-80:]

        results = await asyncio.gather(*map(fetch, others[:4] if opt("control", 0) else others))
        times = sorted(it[1] for it in results)
        failed += sum(not it[0] for it in results)
        net.say(
            (
                f"{sum(it[0] for it in results)} of {len(results)} fetches worked; median "
                f"{times[len(times) // 2]:.1f} s, slowest {times[-1]:.1f} s"
            ),
            dict(collections.Counter(it[2] for it in results if not it[0])),
        )
    net.say(
        "blocks in the askers' logs:",
        sum([(await n.status()).get(15, 0) for n in others]),
        "| memory, MiB:",
        sum(int(Path(f"/proc/{n.process.pid}/statm").read_text().split()[1]) for n in nodes) >> 8,
    )
    return failed


main(case)
