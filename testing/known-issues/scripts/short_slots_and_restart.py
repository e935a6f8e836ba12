"""A host moves the tip every 200 ms, and the member leads in 70 s. The manual calls no restart
safe in the two minutes before a turn.

Exit 1 if `status` does. control=1 moves the tip every 400 ms.
"""

import asyncio

from rigs.basics import CONTROL, FIRST, sleep
from rigs.blocks import Key
from rigs.chains import send
from rigs.cluster import main
from rigs.commands import run


async def case(net):
    slot_s = 0.4 if CONTROL else 0.2
    net.flags = dict(tip="host", log_limit="64MiB", owners=1)
    node, _ = nodes = net.members(2)
    end = FIRST + int(20 / slot_s)
    turn = end + int(70 / slot_s)
    keys = [Key(f"leader{n}") for n in range(4)]
    net.schedule(lambda slot: node.key if slot == turn else keys[slot // 4 % 4])
    for member in nodes:
        await member.start()
    for slot in range(FIRST, end):
        await asyncio.gather(*(member.set_tip(slot) for member in nodes))
        send(net, net.block(slot, sets=1), nodes)
        await sleep(slot_s)

    text = run(net.binary, "status", "--data-dir", node.data).stdout
    lines = [it.strip() for it in text.splitlines() if "restart" in it or "schedule" in it]
    assert lines and await node.ready()
    net.say(lines)
    return "safe to restart" in text and "not safe" not in text


main(case)
