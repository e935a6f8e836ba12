"""Each write of one of four members takes 1 s, on a running chain. Its peers answer at once.

Exit 1 if MayLead refuses over half of its turns while it says that it is ready.
  control=1 (no slow writes)
"""

from rigs.basics import CONTROL, sleep
from rigs.chains import TINY
from rigs.cluster import Net, light, main
from rigs.disks import slow_writes
from rigs.turns import Turn, may_lead

TURNS = 12


async def case(net: Net) -> bool:
    light(net)
    net.flags["owners"] = 2
    node, *others = nodes = net.members(4)
    net.schedule(lambda slot: nodes[slot % 4].key)
    await net.start(nodes)
    net.lead(others, **TINY)
    if not CONTROL:
        slow_writes(node, 1000)
    await sleep(4)
    refused = []
    for _ in range(TURNS):
        await net.at(net.tip() // 4 * 4 + 4)
        turn = await may_lead(node, node.key, 0, 250)
        if not isinstance(turn, Turn) and await node.ready():
            refused.append(turn)
    net.say(len(refused), "turns were refused:", *set(refused))
    return 2 * len(refused) > TURNS


main(case)
