"""The disk hangs for a few seconds while blocks come as data alone, with no parity. The node gets
SIGTERM, the disk comes back 1 s later, and the node stops cleanly and starts again.

  by=udp       or `submit`: the host gives the sets with `SubmitFragments`, and only those that
               got Ok count
  blocks=9     of `sets` (600) sets of 16:16
  memory=192MiB  a `memory-limit`
  stop=late    the disk comes back 2 s before SIGTERM, as with control=1

Exit 1 if the node drops a set that has k positions, or loses one that `SubmitFragments`
took.
"""

import asyncio
import collections
import signal

from rigs.basics import CONTROL, FIRST, SLOT_S, now, opt, sleep
from rigs.chains import leaders
from rigs.cluster import Node, main
from rigs.commands import said
from rigs.disks import FreezingDisk
from rigs.readers import Reader


def data_of(sets):
    return [f for one in sets for f in one.fragments if f[64] & 0x80]


async def case(net):
    leaders(net, 4)
    net.flags = dict(log_limit="512MiB", memory_limit=opt("memory", "192MiB"))
    node = Node(net, "n0")
    submits = opt("by", "udp") == "submit"
    blocks = [net.block(FIRST + n, sets=opt("sets", 600)) for n in range(opt("blocks", 9))]
    net.genesis_ms = int(1000 * (now() - FIRST * SLOT_S))
    taken = []
    with FreezingDisk(node, 1000) as disk:
        await net.start([node])
        tail = Reader(node, "tail", "--from-slot", FIRST)
        await sleep(1)
        disk.hang()
        began = now()

        async def send():
            for block in blocks:
                for at in range(0, len(block.sets), 10):
                    sets = block.sets[at : at + 10]
                    if not submits:
                        net.send(data_of(sets), [node])
                        await sleep(0.002)
                    elif not await node.submit(data_of(sets), 1):
                        return
                    taken.extend((block.slot, one.start) for one in sets)

        await send()
        await sleep(0.3)
        net.say(f"{len(taken)} sets went in {now() - began:.1f} s")
        if CONTROL or opt("stop", "") == "late":
            disk.thaw()
            await sleep(2)
        process = node.process
        stopping = asyncio.ensure_future(node.stop(signal.SIGTERM))
        await sleep(1)
        disk.thaw()
        await stopping
        assert process.returncode == 0, said(node)[-3:]
        await net.start([node])
        await sleep(5)
        drops = [e for e in tail.events if e["event"] == "drop"]
        whole = [e for e in drops if e["held"] >= 16]
        given = {(e["slot"], e["start"]) for e in tail.events if e["event"] == "range"}
        net.say(
            "events:",
            dict(collections.Counter(e["event"] for e in tail.events)),
            "; turned away:",
            sum(e.get("turned_away", 0) for e in tail.events),
            "; lost at the socket:",
            sum(e.get("lost_at_socket", 0) for e in tail.events),
        )
        net.say(
            f"{len(whole)} of {len(drops)} dropped sets had k positions; "
            f"{len(set(taken) - given)} sets and {sum(not tail.has(b) for b in blocks)} of "
            f"{len(blocks)} blocks never came;",
            [{k: e.get(k) for k in ("slot", "set", "reason", "held", "needed")} for e in whole[:1]],
        )
        return whole or submits and set(taken) - given


main(case)
