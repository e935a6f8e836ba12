"""Of five members, two lead slots and three have too little stake for any. The two stop, and one
of the three restarts.
Exit 1 if its role is not `member` within 20 s, though it is ready and both of its running peers
look for it there. In the control the three lead slots too.
"""

import signal

from rigs.basics import CONTROL, sleep
from rigs.blocks import Key
from rigs.cluster import main
from rigs.commands import gets_role
from rigs.joining import Epochs, cluster


async def case(net):
    nodes = cluster(net, 5)
    large, node = nodes[:2], nodes[2]
    leaders = [n.key for n in (nodes if CONTROL else large)] + [Key("x")]
    stakes = {n.key: 1 for n in nodes} | {key: 1000 for key in leaders}
    Epochs(net, 1000, lambda _: stakes, lambda slot: leaders[slot // 2 % len(leaders)])
    await net.start(nodes)
    await sleep(2)
    for n in large + [node]:
        await n.stop(signal.SIGTERM)
    await net.start([node])
    is_member = await gets_role(node, "member", 20)
    net.say("ready:", await node.ready(), "role:", await node.role())
    return not is_member


main(case)
