"""A cluster has two members, and the second is cut off. Three more join, and the first one's
stake ends.
Exit 1 if the node, still cut off, says that it is ready again. In the control the first member
keeps its stake.
"""

from rigs.basics import CONTROL, sleep
from rigs.cluster import main
from rigs.commands import report, why_not_ready
from rigs.joining import Epochs, cluster


async def case(net):
    first, node, *later = nodes = cluster(net, 5)
    epochs = Epochs(
        net,
        30,
        lambda epoch: {n.key: 10 for n in nodes if n is not first or epoch < 1 or CONTROL},
        lambda slot: later[slot // 2 % 3].key,
    )
    await net.start([first, node])
    net.cut([node], [first] + later)
    await net.start(later)
    net.lead(later)
    await sleep(6)
    assert not await node.ready()
    await net.at(epochs.first(2) + 25)
    is_ready = await node.ready()
    net.say(
        "ready:",
        is_ready,
        await why_not_ready(node),
        "| it has",
        (await report(node))["blocks"],
        "of",
        len(net.signed),
        "blocks",
    )
    return is_ready


main(case)
