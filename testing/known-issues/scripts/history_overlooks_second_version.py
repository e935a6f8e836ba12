"""Of 40 members, one holds another version of an old block than the rest of the holders. No block
names it, and no node has seen both. Members that have neither call History for the slot.

Exit 1 if a call ends well without that version. control=1 has 12 members.
"""

import asyncio

from rigs.basics import CONTROL, FIRST, sleep, until
from rigs.blocks import Block
from rigs.chains import TINY, leaders
from rigs.cluster import main


async def case(net):
    net.flags = dict(log_limit="8MiB", owners=1, window_behind=10, memory_limit="256MiB")
    nodes = net.members(12 if CONTROL else 40)
    callers, holders, lone = nodes[:6], nodes[6:-1], nodes[-1]
    for node in [*holders, lone]:
        node.flags["window_behind"] = 150
    leaders(net)
    await net.start(nodes)
    net.cut([lone], holders)
    old = [net.block(slot, **TINY) for slot in range(FIRST - 60, FIRST - 50)]
    other = Block(net.leader[old[4].slot], old[4].slot, old[3], **TINY)
    for block in old:
        net.send(block.sets[0].fragments, holders)
    net.send(other.sets[0].fragments, [lone])

    async def has_it():
        return (await lone.command("fetch", other.slot, other.id))[0] == 0

    await until(has_it, 20)
    await sleep(2)

    async def ask(node):
        code, lines, _ = await node.command("history", other.slot, other.slot)
        return code, any(line.get("id") == other.id for line in lines)

    results = await asyncio.gather(*map(ask, callers))
    net.say("exit codes, and whether the version came:", results)
    return (0, False) in results


main(case)
