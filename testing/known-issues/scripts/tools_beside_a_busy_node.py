"""`keelway slot` and `log verify` run again and again beside a busy node. Nothing crashes, and
nothing is damaged.

Exit 1 if one says that a crash tore a set, or that the log is damaged.
control=1: the node is idle meanwhile.
"""

import asyncio
import collections
import signal

from rigs.basics import CONTROL, now, opt, sleep
from rigs.big_blocks import Big
from rigs.cluster import Node, main
from rigs.commands import cli, verify
from rigs.disks import Drive


async def case(net):
    node = Node(net, "node", log_limit=opt("log", "64MiB"))
    if not opt("rate", 100):
        return await ask_beside(net, node)
    # A write takes its time at `rate` MB/s, so a small one can pass a large one.
    with Drive(node, 300, write_us=f"size / {opt('rate', 100)}"):
        return await ask_beside(net, node)


async def ask_beside(net, node):
    net.schedule(lambda slot: node.key)
    sets, counts, net.slot = opt("sets", 400), collections.Counter(), net.tip()

    async def lead(head=None):
        while True:
            slot = max(net.slot + 1, net.tip())
            await net.at(slot)
            head = await asyncio.to_thread(Big, node.key, slot, head, sets)
            net.slot = slot
            for first in range(0, sets, 16):
                await node.submit(
                    [it for one in head.sets[first : first + 16] for it in one.fragments[::2]]
                )
            counts["blocks"] += 1
            head.forget()

    async def ask(is_slot):
        while now() < end:
            words = ("slot", net.slot) if is_slot else ("log", "verify")
            code, out, err = await cli(net, *words, "--data-dir", node.data)
            counts[words[0]] += 1
            for sign in "at a crash", "is damaged", "is lost":
                if sign in out + err:
                    counts["wrong", words[0], sign] += 1
                    if counts["wrong", words[0], sign] == 1:
                        net.say(words, "exits", code, (out + err)[:500])

    await net.start([node])
    leader = asyncio.ensure_future(lead())
    await sleep(2)
    if CONTROL:
        leader.cancel()
        await sleep(2)
    end = now() + opt("seconds", 30)
    await asyncio.gather(ask(True), ask(False))
    leader.cancel()
    await node.stop(signal.SIGTERM)
    done = verify(node)
    assert done.returncode == 0 and "at a crash" not in done.stdout
    net.say(dict(counts))
    return any(it[0] == "wrong" for it in counts)


main(case)
