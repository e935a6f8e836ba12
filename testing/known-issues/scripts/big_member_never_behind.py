"""Without a list, a member has 70% of the members' stake, and its host's tip sticks, so it takes
no new block.
Exit 1 if it still says ready 25 s later. control=1: it has 60%.
"""

from rigs.basics import CONTROL, sleep, within
from rigs.cluster import main
from rigs.commands import report, why_not_ready
from rigs.joining import Epochs, cluster


async def case(net):
    *others, node = nodes = cluster(net, 4)
    net.flags["tip"] = "host"
    stakes = {n.key: 10 for n in others} | {node.key: 45 if CONTROL else 70}
    Epochs(net, 1000, lambda _: stakes, lambda s: others[s // 2 % 3].key)
    await net.start(nodes)
    net.lead(others, sets=1, k=4)
    await sleep(3)
    stuck, set_tip = net.tip(), node.set_tip
    node.set_tip = lambda _: set_tip(stuck)
    why = await within(lambda: why_not_ready(node), 32)
    net.say(why or "ready", "| it has", (await report(node))["blocks"], "of", len(net.signed))
    return not why


main(case)
