"""One of two members alone gets a fork block, while they are cut apart. Both then log a chain that
skips every second slot, HOLES times, and the other member restarts as the cut heals.

Exit 1 if the other member's consumer lacks the fork block 60 s later, though History gives it.
control=1 has 64,000 holes.

Options: holes=66000
"""

import asyncio
import json
import signal

from rigs.basics import FIRST, now, opt, sleep, within
from rigs.blocks import Block, Key
from rigs.chains import TINY, give_tip, host, send
from rigs.cluster import User, main


async def case(net):
    holes, keys = (
        64000 if opt("control", 0) else opt("holes", 66000),
        [Key(str(n)) for n in range(3)],
    )
    net.flags = dict(log_limit="1GiB", tip="host")
    net.leader = {s: keys[s % 3] for s in range(2 * holes + 3000)}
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
    node, holder = nodes = net.members(2)
    net.slot = FIRST
    host(net, nodes)
    await net.start(nodes)
    await sleep(1)
    net.cut([node], [holder])
    base = net.block(FIRST, **TINY)
    send(net, base, nodes)
    fork = Block(net.leader[FIRST + 1], FIRST + 1, base, **TINY)
    send(net, fork, [holder])
    await sleep(0.5)
    head = base
    for first in range(FIRST + 2, FIRST + 2 * holes, 100):
        net.slot, fragments = first + 100, []
        for slot in range(first, first + 100, 2):
            head = Block(net.leader[slot], slot, head, sets=1, k=1)
            head.parent = None
            fragments += head.sets[0].fragments
        await give_tip(net, nodes)
        assert all(await asyncio.gather(*(n.submit(fragments, 20) for n in nodes)))
    await sleep(3)
    tail = User(node, "--live")
    await sleep(1)
    net.say("blocks logged:", (await node.status())[15])
    await node.stop(signal.SIGTERM)
    net.heal()
    await net.start([node])
    healed = now()
    came = await within(lambda: fork.slot in tail.blocks, 60)
    net.say("the fork block came:", came, f"{now() - healed:.0f} s after the heal", tail.exits)
    assert any(
        line.get("id") == fork.id
        for line in (await node.command("history", fork.slot, fork.slot))[1]
    )
    return not came


main(case)
