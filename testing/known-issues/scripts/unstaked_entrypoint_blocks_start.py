"""Two nodes without a list name both as entrypoints. One loses its stake and keeps running. The
other, now the only member, loses its folder and restarts.

Exit 1 if it is not ready within 20 s, though it names itself. control=1 keeps both stakes.
entry=self|both|other names its entrypoints, wipe=0 keeps its folder, and gone=1 stops the other.
"""

from rigs.basics import CONTROL, opt, within
from rigs.cluster import main
from rigs.commands import why_not_ready
from rigs.joining import Epochs, cluster


async def case(net):
    other, node = nodes = cluster(net, 2)
    net.flags |= dict(window_behind=8)
    Epochs(net, 12, lambda e: {n.key: 10 for n in nodes if n is node or e < 1 or CONTROL})
    await net.start(nodes)
    net.lead(nodes, sets=1, k=4)
    await net.at(1055)
    net.say("before:", await why_not_ready(node) or "ready")
    await node.stop()
    if opt("wipe", 1):
        node.wipe()
    if opt("gone", 0):
        await other.stop()
    entries = dict(self=[node], both=nodes, other=[other])[opt("entry", "both")]
    await node.start(entrypoint=[f"{it.host}:8002" for it in entries])
    is_ready = await within(node.ready, 20)
    net.say("after:", await why_not_ready(node) or "ready")
    return not is_ready


main(case)
