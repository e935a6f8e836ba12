"""Four members, whose hosts call SetEpoch for the current epoch and the next at each start, as
docs/epochs.md says.
One loses its disk 6 s before an epoch's end, and starts 2 s after it. Its consumer has a fill,
and resumes by its cursor.
Exit 1 if the node says that it is ready, and 25 s later the consumer still lacks blocks of the
window that all three peers hold. The control does the same within one epoch.
"""

from rigs.basics import CONTROL, FIRST, within
from rigs.cluster import User, main
from rigs.commands import why_not_ready
from rigs.joining import Epochs, cluster


async def case(net):
    *others, node = nodes = cluster(net, 4)
    stakes = {n.key: 10 for n in nodes}
    Epochs(net, 1000 if CONTROL else 50, lambda _: stakes, lambda slot: others[slot // 2 % 3].key)
    await net.start(nodes)
    since = net.tip() + 1
    user = User(node, "--from-slot", since, fill=True)
    net.lead(others)
    await net.at(FIRST + 35)
    await node.stop()
    node.wipe()
    await net.at(FIRST + 55)
    assert await node.start()
    if not await within(node.ready, 20):
        return net.say("not ready:", await why_not_ready(node))
    wanted = set(net.signed)
    await within(lambda: wanted <= set(user.blocks), 25)
    net.say("ready", await node.ready(), user.account(wanted))
    return not wanted <= set(user.blocks)


main(case)
