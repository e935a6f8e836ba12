"""One of four members misses blocks, and is asked whether it may lead as its outage ends.

Exit 1 if it offers a parent below a block that all the others had by then.
  how=pause|cut|failover    control=1 (no outage)
"""

import asyncio

from rigs.basics import CONTROL, now, opt, sleep, until
from rigs.chains import TINY
from rigs.cluster import Consumer, Net, Node, light, main
from rigs.turns import next_turn

HOW = opt("how", "pause")
TURN = 8
# A spare says that it is cut off after 4 s, which would hide the bug.
OUTAGE_SLOTS = 20 if HOW == "pause" else 7
# One of under 2 s may go unnoticed, however late a busy machine has begun it.
SHORTEST_OUTAGE_S = 2.5


async def case(net: Net) -> bool:
    light(net)
    member, *others = nodes = net.members(4)
    key = member.key
    net.schedule(lambda slot: nodes[slot // TURN % 4].key)
    node = member
    if HOW == "failover":
        node = Node(net, "spare", primary=key.text)
        member.flags["spares"] = node.key.text
    await net.start(net.nodes)
    tails = [Consumer(it) for it in others]
    net.lead(others, **TINY)
    own = (net.tip() + OUTAGE_SLOTS + 6) // (4 * TURN) * (4 * TURN) + 4 * TURN
    await net.at(own - OUTAGE_SLOTS)
    if CONTROL:
        pass
    elif HOW == "failover":
        await member.stop()
    else:
        net.cut([node], others)
    began = now()
    asking = asyncio.ensure_future(next_turn(node, key, own))
    await net.at(own - OUTAGE_SLOTS + 1)
    if HOW == "pause" and not CONTROL:
        node.pause()

    def held() -> int:
        return max(set.intersection(*(set(it.blocks) for it in tails)), default=0)

    await until(lambda: held() > own - OUTAGE_SLOTS + 1, 60)
    await net.at(own - 1)
    newest = min(held(), own - 3)
    await net.at(own)
    await sleep(max(0, began + SHORTEST_OUTAGE_S - now()))
    net.heal()
    node.resume()
    if HOW == "failover":
        await until(lambda: node.set_identity(key), 30)
    turn = await asking
    net.say(f"the others had the block of slot {newest}, and the node offers {turn}")
    return (turn.parent or 0) < newest


main(case)
