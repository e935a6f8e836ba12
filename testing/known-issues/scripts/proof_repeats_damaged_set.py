"""A member forwards a block, and its disk then damages that block's set. Its peer gets the leader's
other version, and sends the proof.

Exit 1 if `forward-to` gets a fragment twice. control=1 does no damage.
"""

from rigs.basics import CONTROL, until
from rigs.blocks import flat
from rigs.chains import leaders, send_next
from rigs.cluster import Consumer, main
from rigs.log_files import flip, mark_of, segments
from rigs.network import Downstream


async def case(net):
    def place():
        places = ((path, path.read_bytes().find(mark_of(own.sets[0]))) for path in segments(node))
        return next(it for it in places if it[1] >= 0)

    leaders(net)
    downstream, (node, peer) = Downstream(net), net.members(2)
    node.flags |= dict(log_limit="64MiB", window_behind=8, forward_to=downstream.address)
    peer.flags |= dict(log_limit="64MiB", window_behind=500)
    await net.start(net.nodes)
    slot = net.tip() + 1
    user = Consumer(node, "--from-slot", slot)
    other, own = net.block(slot, None, sets=1, k=4), net.block(slot, None, sets=1, k=8)
    net.send(flat(own), net.nodes)
    await until(lambda: slot in user.blocks and all(map(downstream.count, flat(own))), 30)
    path, at = place()
    while max(user.blocks) < slot + 30:
        await send_next(net, net.nodes, 1, sets=1, k=2)
    await node.stop()
    if not CONTROL:
        flip(path, at)
    downstream.read()
    await node.start()
    await until(node.ready, 60)
    net.send(flat(other), [peer])
    await until(lambda: any(map(downstream.count, flat(other))), 60)
    await send_next(net, [node], 1, sets=1, k=2)
    await until(lambda: any(map(downstream.count, flat(net.head))), 30)
    return max(map(downstream.count, flat(own))) > 1


main(case)
