"""A member with a small log asks for a chain of blocks that are larger than that log, by `fetch`,
`history`, `history --chain` and `follow`, all at once. With kills=1, one of the two holders is
killed or paused again and again meanwhile.

Exit 1 if an answer is wrong or does not come, or the member's folder passes its `log-limit`.
"""

import asyncio
import collections
import hashlib
import os
import random

from rigs.basics import now, opt, sleep, until
from rigs.big_blocks import Big, put
from rigs.blocks import flat
from rigs.chains import leaders
from rigs.cluster import main
from rigs.records import Recorder

LIMIT_MIB, RNG = opt("log", 4), random.Random(opt("seed", 1))


def used_bytes(node):
    """Of the log's files, and of those that have no name."""
    opened = [
        f"/proc/{node.process.pid}/fd/{n}" for n in os.listdir(f"/proc/{node.process.pid}/fd")
    ]
    sizes = {}
    for path in [*opened, *(node.data / "log").iterdir()]:
        try:
            if str(node.data / "log") in os.path.realpath(path):
                sizes[os.stat(path).st_ino] = os.stat(path).st_blocks * 512
        except OSError:
            pass
    return sum(sizes.values())


async def disturb(holders):
    while True:
        node = RNG.choice(holders)
        if RNG.random() < 0.5:
            await node.stop()
            await node.start()
            await until(node.ready, 10)
        else:
            node.pause()
            await sleep(RNG.uniform(0.2, 2))
            node.resume()
        await sleep(RNG.uniform(0, 0.3))


async def case(net):
    leaders(net)
    net.flags |= dict(log_limit="256MiB", memory_limit="256MiB", window_behind=8)
    *holders, small = net.members(3)
    small.flags = dict(log_limit=f"{LIMIT_MIB}MiB")
    net.versions, faults, peak = collections.defaultdict(list), [], 0
    await net.start(holders)
    for sets in 200, 3, 260, 40, 1, 200:
        await net.at(slot := net.tip() + RNG.choice([1, 2]))
        net.head = Big(net.leader[slot], slot, net.head, sets)
        net.versions[slot].append(net.head)
        assert all(await asyncio.gather(*(put(node, net.head, 20) for node in holders)))
    blocks = [it for (it,) in net.versions.values()]
    first, last = blocks[0].slot, blocks[-1]
    await net.at(last.slot + 12)
    await net.start([small])
    await net.at(slot := net.tip() + 1)
    net.versions[slot].append(net.block(slot))
    for node in net.nodes:
        await node.submit(flat(net.head))

    async def ask(name, wanted, *words):
        """The manual says to call again after `busy` and `catching_up`."""
        out, deadline = net.folder / name, now() + 60
        while now() < deadline:
            code, lines, error = await small.command(*words, "--out", out)
            if code == 0 or not ("busy" in error or "catching up" in error):
                break
            net.say(name, error)
        files = [out] if words[0] == "fetch" else [out / f"{it.slot}.block" for it in wanted]
        got = [it.exists() and hashlib.sha256(it.read_bytes()).hexdigest() for it in files]
        order = [line["slot"] for line in lines if "id" in line]
        if code or got != [it.sha for it in wanted] or order != [it.slot for it in wanted]:
            faults.append(f"{name}: exit {code}, slots {order}, {error} {lines[-1:]}")

    if opt("kills", 0):
        asyncio.ensure_future(disturb(holders))
    user = Recorder(net, "follow", [small], "follow", "--early", "--from-slot", first)
    chain = "--chain", f"{last.slot}:{last.id}"
    asking = asyncio.gather(
        ask("fetch", blocks[2:3], "fetch", blocks[2].slot, blocks[2].id),
        ask("history", blocks, "history", first, last.slot),
        ask("chain", blocks[::-1], "history", first, last.slot, *chain),
        ask("part", blocks[2:0:-1], "history", first + 1, blocks[2].slot, *chain),
    )
    began = now()
    while now() < began + 90 and not (asking.done() and all(map(user.has, blocks))):
        peak = max(peak, used_bytes(small))
        await sleep(0.02)
    await asking
    faults += user.faults + [f"follow lacks {it.slot}" for it in blocks if not user.has(it)]
    net.say(f"{now() - began:.1f} s, at most {peak / 2**20:.1f} MiB", dict(user.counts), faults)
    return faults or peak > LIMIT_MIB << 20


main(case)
