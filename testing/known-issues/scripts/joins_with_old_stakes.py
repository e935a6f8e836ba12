"""A new member's host gives the last epoch, the current one and the next, as the manual says,
`pause` seconds apart. The running members have had stake only since the current epoch.
Exit 1 if the node says that it is ready while it has none of their window. control=1: they had
stake before too.
"""

from rigs.basics import CONTROL, opt, sleep, until, within
from rigs.blocks import Key
from rigs.cluster import main
from rigs.commands import report, why_not_ready
from rigs.joining import Epochs, cluster


async def case(net):
    *others, node = nodes = cluster(net, 3)
    outsider = Key("outsider")
    net.flags |= dict(window_behind=20)

    class Hosts(Epochs):
        async def give(self, to):
            if to is not node:
                await super().give(to)

    def stakes(epoch):
        return {outsider: 10} | {n.key: 10 for n in nodes if epoch >= 0 or n is node or CONTROL}

    epochs = Hosts(net, 500, stakes, lambda s: others[s // 2 % 2].key if s >= 1000 else outsider)
    await net.start(others)
    net.lead(others, sets=1, k=4)
    await sleep(8)
    await node.start()
    assert await node.call("SetEpoch", epochs.message(-1))
    is_early = await within(node.ready, opt("pause", 2.0))
    blocks = (await report(node))["blocks"]
    net.say(
        "ready:",
        is_early,
        await why_not_ready(node),
        await node.role(),
        f"with {blocks} of {len(net.signed)} blocks",
    )
    for epoch in 0, 1:
        assert await node.call("SetEpoch", epochs.message(epoch))
    await until(node.ready, 20)
    await sleep(5)
    net.say("later it has", (await report(node))["blocks"], "of", len(net.signed))
    return is_early and not blocks


main(case)
