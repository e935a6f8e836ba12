"""After a restart with many sets in the window, one repeated packet for each of a liar's blocks
stalls all logging for seconds.

Input: a lone node with default settings. A leader with a third of the slots sends 48 whole
blocks of 16,384 1:1 sets, interleaved, at 100,000 packets a second.
The node is restarted with SIGTERM. One packet of each of those blocks comes again. Honest 40 MB
blocks follow with no loss, one every 400 ms.
Right: each honest block comes in time, since one leader must not hurt another. The fault is one
that is lost, or over `bound` seconds late.
control=1: no packet comes again.
"""

import asyncio
import signal

from rigs.basics import CONTROL, SLOT_S, now, opt, sleep, within
from rigs.big_blocks import Raw, blast
from rigs.blocks import Key
from rigs.cluster import Node, main
from rigs.network import metrics
from rigs.readers import Reader


async def has_blocks(node, count):
    return (await metrics(node))["blocks_total"] >= count


async def outcomes(node):
    return {
        k[23:-2]: int(v)
        for k, v in (await metrics(node)).items()
        if k.startswith("packets_total") and v
    }


async def case(net):
    honest, liar, count, sets, step = Key("honest"), Key("liar"), opt("slots", 48), 16384, 512
    lying = [s for s in range(net.tip() - 100, net.tip() + 200) if s // 4 % 3 == 2][:count]
    net.schedule(lambda s: liar if s in lying else honest)
    node = Node(net, "n0", metrics="127.0.0.1:9102")
    node.host = "127.0.0.1"
    await net.start([node])
    blocks = await asyncio.gather(
        *(
            asyncio.to_thread(lambda s=s: Raw(liar, s, None, sets, 1, 1, first=1, keep=1))
            for s in lying
        )
    )
    await net.at(lying[-1] - 15)
    for at in range(0, sets, step):
        await blast(
            b"".join(b.buffer[at * 1228 : (at + step) * 1228] for b in blocks),
            step * count,
            opt("rate", 100_000),
        )
    # On slow cores, the oldest slots leave the window first.
    await within(lambda: has_blocks(node, count), 8)
    assert await within(lambda: has_blocks(node, count - 12), 25), (
        f"too few of the lying blocks came: {await outcomes(node)}"
    )
    slot, parent = max(net.tip(), lying[-1]), None

    async def lead(blocks):
        nonlocal slot, parent
        sends, ends, slot = [], {}, max(slot, net.tip() + 1)
        turns = range(slot + 1, slot + 1 + blocks)
        for slot in turns:
            await net.at(slot - 2)
            parent = await asyncio.to_thread(
                lambda: Raw(honest, slot, parent, 1298, first=8, keep=40)
            )
            begins = net.genesis_ms / 1000 + slot * SLOT_S
            sends.append(blast(parent.buffer, parent.count, parent.count / SLOT_S, begins))
            sends[-1].add_done_callback(lambda _, slot=slot: ends.update({slot: now()}))
        await asyncio.gather(*sends)
        await sleep(0.01)
        return ends

    await lead(3)
    await sleep(0.3)
    await node.stop(signal.SIGTERM)
    await net.start([node])
    follower, leading = (
        Reader(node, "follow", "--from-slot", slot + 1),
        asyncio.ensure_future(lead(opt("honest", 20))),
    )
    await sleep(1.5)
    if not CONTROL:
        net.send([b.fragment(7) for b in blocks], [node])

    def came():
        return {e["slot"]: e["at"] for e in follower.events if e["event"] == "block"}

    ends = await leading
    await within(lambda: set(ends) <= set(came()), 15)
    late = [round(came()[s] - at, 2) if s in came() else None for s, at in sorted(ends.items())]
    net.say(
        "seconds from each honest block's last packet to its event:", late, await outcomes(node)
    )
    return None in late or max(late) > opt("bound", 1.0)


main(case)
