"""A client of entries is connected. Every third slot's leader signs conflicting sets. One honest
block comes `age` slots late, inside the window.

Exit 1 if Follow gives it and the client of entries never gets it.
  control=1 (that leader skips its slots)    window=N    age=N    slots=N
"""

import asyncio

from rigs.api import fields
from rigs.basics import CONTROL, FIRST, opt, until, within
from rigs.blocks import Key, Version, any_set
from rigs.cluster import Node, main, write_leaders
from rigs.readers import Reader
from rigs.remote import channel, open_ports

LIES = [
    (0, 0),
    (0, 0),
    (10, 10),
    (11, 11),
    (20, 20),
    (22, 22),
    (30, 30),
    (40, 30),
    (50, 50),
    (60, 60),
]


async def case(net):
    keys, count, age = [Key("liar"), Key("a"), Key("b")], opt("slots", 2400), opt("age", 940)
    write_leaders(
        net.folder / "schedule.json", {s: keys[s % 3] for s in range(FIRST + count + 1000)}
    )
    node = Node(
        net,
        "node",
        tip="host",
        log_limit="512MiB",
        owners=1,
        memory_limit="1GiB",
        window_behind=opt("window", 1000),
    )
    open_ports(net, [node], api=False, entries=True)
    await node.start()
    await node.set_tip(FIRST)
    await until(node.ready, 30)
    way = channel(node, "entries")
    call = way.unary_stream("/shredstream.ShredstreamProxy/SubscribeEntries")(b"", timeout=400)
    await call.initial_metadata()
    got, held, late, head = set(), [], set(), None

    async def read():
        while True:
            got.add(fields(await call.read())[1])

    task = asyncio.ensure_future(read())
    follower = Reader(node, "follow", "--from-slot", FIRST)
    for first in range(FIRST, FIRST + count, 15):
        await node.set_tip(first + 14)
        honest = []
        while held and held[0].slot <= first - age:
            late.add(held[0].slot)
            honest += held.pop(0).fragments()
        for slot in range(first, first + 15):
            if slot % 30 == 1 and head:
                held.append(Version(keys[1], slot, head, sets=1, k=1))
            elif slot % 3:
                honest += (head := Version(keys[slot % 3], slot, head, sets=1, k=1)).fragments()
            elif not CONTROL and head:
                for at, parity in LIES:
                    one = any_set(keys[0], slot, 2, 1, at, parity, head.id, 1, at == 50)
                    net.send(one.data + one.parity, [node])
        assert await node.submit(honest, 20)
        await until(lambda: head.slot in got, 20)
    await until(lambda: late <= {e["slot"] for e in follower.lines if e["event"] == "block"}, 10)
    await within(lambda: late <= got, 5)
    assert not task.done()
    net.say(len(late), "late blocks, all given by Follow; entries lack", sorted(late - got))
    return late - got


main(case)
