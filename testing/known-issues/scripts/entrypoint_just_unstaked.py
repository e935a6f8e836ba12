"""Two nodes name both as entrypoints. One loses its stake and keeps running. In the first epoch
after that (or in number `epoch`), the only member loses its folder and restarts.

Exit 1 if it is not ready within 15 s, though it names itself. control=1 names only itself.
"""

from rigs.basics import CONTROL, FIRST, opt, within
from rigs.cluster import main
from rigs.commands import why_not_ready
from rigs.joining import Epochs, cluster

LONG = opt("epoch", 1)


class OneLongEpoch(Epochs):
    def first(self, epoch):
        return FIRST + 12 * epoch + 500 * (epoch > LONG)

    def of(self, slot):
        return min(LONG, (slot - FIRST) // 12)


async def case(net):
    _, node = nodes = cluster(net, 2)
    net.flags |= dict(window_behind=8)
    epochs = OneLongEpoch(net, 12, lambda e: {n.key: 10 for n in nodes if n is node or e < 1})
    await net.start(nodes)
    net.lead(nodes, sets=1, k=4)
    await net.at(epochs.first(LONG) + opt("into", 40))
    assert await within(node.ready, 20), await why_not_ready(node)
    await node.stop()
    node.wipe()
    await node.start(entrypoint=[f"{it.host}:8002" for it in ([node] if CONTROL else nodes)])
    is_ready = await within(node.ready, 15)
    net.say(await why_not_ready(node) or "ready")
    return not is_ready


main(case)
