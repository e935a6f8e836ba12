"""An observer has an old epoch's leaders, and its upstream, a new member, lacks them.

Exit 1 if the observer says `not_found` of a block of that epoch, which the upstream's three peers
hold, or never says it of a block that nobody has. In the control the upstream has the epoch too.
"""

from rigs.basics import CONTROL, sleep, until, within
from rigs.blocks import Block
from rigs.cluster import Consumer, Node, main, write_leaders
from rigs.lone_holder import connect, fetch


async def case(net):
    net.flags = dict(window_behind=15, owners=1, log_limit="64MiB")
    *old, new = net.members(4)
    net.schedule(lambda slot: old[slot % 3].key)
    await net.start(old)
    tail = Consumer(old[0])
    net.lead(old, sets=1, k=4)
    await until(lambda: len(tail.blocks) > 40, 60)
    block = net.signed[min(tail.blocks)]
    leaders = {slot: key for slot, key in net.leader.items() if CONTROL or slot > block.slot + 4}
    new.flags |= dict(schedule=write_leaders(new.folder / "schedule.json", leaders), observers=4)
    await net.start([new])
    node = Node(net, "observer", peers=None, identity=None, upstream=f"{new.host}:8002")
    await net.start([node])
    await sleep(5)
    answer = await fetch(connect(node), block)
    net.say(answer, (await node.command("fetch", block.slot, block.id))[2])
    unsent = Block(net.leader[block.slot], block.slot, None, sets=1, k=2)

    async def is_denied():
        return await fetch(connect(node), unsent) == "NOT_FOUND"

    return answer == "NOT_FOUND" or not await within(is_denied, 30)


main(case)
