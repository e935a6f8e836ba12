"""One of 16 honest members leads for 10 s, with 150 small sets a second. So the others report as
witnesses more often than they relay, as members with little stake do at any load.

Exit 1 if the leader suspends a ticket. control=1 has 30 sets a second.
"""

from rigs.basics import CONTROL, until
from rigs.cluster import light, main


async def case(net):
    light(net)
    leader, *_ = nodes = net.members(16)
    net.schedule(lambda slot: leader.key)
    await net.start(nodes)

    async def flood():
        return (await leader.command("status"))[1][0]["flood"]

    async def knows_all():
        return (await flood())["ticket_holders"] == len(nodes)

    await until(knows_all, 30)
    first, sets = net.tip() + 8, 12 if CONTROL else 60
    for block in [net.block(first + number, sets=sets, k=1) for number in range(25)]:
        for number, one in enumerate(block.sets):
            await net.at(block.slot + number / sets)
            await leader.submit(one.fragments)
    counts = await flood()
    net.say(f"{counts['ticketed_packets']} ticketed packets, {counts['suspensions']} suspensions")
    return counts["suspensions"]


main(case)
