"""13 stock members, and one lying leader. It signs two versions of slot 5000, of which only one
member gets the second. In slot 70000 it signs a block that names that version as its parent.
Each other member calls `history` for slots 1000 to 70000, which hold eight blocks.

Exit 1 if a call gives a block twice, or has not ended after 5 s. control=1 has the last two
blocks in slots 59999 and 60000.
"""

import asyncio
import collections
import json

from rigs.basics import opt, sleep, until
from rigs.blocks import Block, Key
from rigs.cluster import main


async def case(net):
    net.flags = dict(log_limit="16MiB", owners=1, tip="host")
    nodes = net.members(13)
    holder, others = nodes[0], nodes[1:]
    honest, liar, last = Key("honest"), Key("liar"), 60000 if opt("control", 0) else 70000
    net.leader = {
        1000: honest,
        1001: honest,
        1002: honest,
        5000: liar,
        35000: honest,
        last - 1: honest,
        last: liar,
    }
    (net.folder / "schedule.json").write_text(
        json.dumps(
            {
                "epoch": 0,
                "leaderScheduleEntries": [
                    {"slot": s, "leader": k.text} for s, k in net.leader.items()
                ],
            }
        )
    )
    await asyncio.gather(*(n.start() for n in nodes))

    async def give(slot, parent, to=nodes):
        for n in nodes:
            assert await n.set_tip(slot)
        block = Block(net.leader[slot], slot, parent, sets=1, k=4)
        net.send(block.sets[0].fragments, to)
        await sleep(0.5)
        return block

    for n in nodes:
        assert await n.set_tip(1000)
    for n in nodes:
        await until(n.ready, 30)
    head = None
    for slot in (1000, 1001, 1002):
        head = await give(slot, head)
    net.cut([holder], others)
    second = await give(5000, head, [holder])
    head = await give(5000, head, others)
    net.heal()
    for slot in (35000, last - 1):
        head = await give(slot, head)
    await give(last, second)
    await sleep(3)
    bad = []
    for n in others:
        code, lines, error = await n.command("history", 1000, last, patience=5)
        assert not error, error
        (slot, _), most = collections.Counter(
            (e["slot"], e["id"]) for e in lines if e["event"] == "block"
        ).most_common(1)[0]
        if code is None or most > 1:
            bad.append(n)
            net.say(f"{n}: block {slot} came {most} times; the call ended: {code is not None}")
    net.say(f"{len(bad)} of {len(others)} calls went wrong")
    return bad


main(case)
