"""A power cut tears a member's only set of a slot. It then gets one fragment of the leader's other
version, and forwards that. Its peer's whole block takes the torn one's place, and is forwarded too.

Exit 1 if `forward-to` gets a fragment twice. control=1 sends no single fragment.
"""

from rigs.basics import CONTROL, until
from rigs.blocks import flat
from rigs.chains import leaders
from rigs.cluster import Consumer, main
from rigs.log_files import commits, flip, segments
from rigs.network import Downstream


async def case(net):
    downstream = Downstream(net)
    leaders(net)
    net.flags |= dict(log_limit="64MiB")
    node, peer = net.members(2)
    await net.start(net.nodes)
    net.cut([node], [peer])
    slot, user = net.tip() + 1, Consumer(node)
    own, other = net.block(slot, None), net.block(slot, None, k=4)
    net.send(flat(other), [peer])
    net.send(own.sets[0].fragments, [node])
    await until(lambda: any(it["event"] == "range" for it in user.events), 10)
    await node.stop()
    _, records = commits(segments(node)[0])[0][-1]
    *_, at = [at for _, _, at, size in records if size > 10_000]
    flip(segments(node)[0], at + 1000)
    await node.start(forward_to=downstream.address)
    if not CONTROL:
        net.send(flat(other)[:1], [node])
        await until(lambda: downstream.count(flat(other)[0]), 10)
    net.heal()
    await until(lambda: downstream.count(flat(other)[-1]), 40)
    forwarded = downstream.packets
    net.say(len(forwarded), "fragments came, of which", len(set(forwarded)), "differ")
    return len(forwarded) > len(set(forwarded))


main(case)
