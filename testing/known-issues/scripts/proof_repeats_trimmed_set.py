"""A member forwards a block, and later asks a peer for the proof of its other version. The log
trims that block before the answer comes.

Exit 1 if `forward-to` gets a fragment twice. control=1: the answer comes at once.
"""

from rigs.basics import CONTROL, until, within
from rigs.blocks import flat
from rigs.chains import leaders, send_next
from rigs.cluster import Consumer, main
from rigs.log_files import mark_of, segments
from rigs.mock_peer import Mock, holding, page, proofs, serve
from rigs.network import Downstream


async def case(net):
    disputed = {}

    async def script(request, link):
        if request.kind == "Blocks":
            return page((slot, holding(kinds=1)) for slot in filter(request.asks, disputed))
        if request.kind == "Proofs" and request.slot in disputed:
            segment, proof = disputed[request.slot]
            net.say("the node asks for the proof")
            while not CONTROL and segment.exists():
                await send_next(net, [node], 1, sets=80)
            net.say("the peer gives the proof")
            return proofs([(0, proof)])
        return serve({}, request)

    async def repeats():
        slot = net.tip() + 1
        user = Consumer(node, "--from-slot", slot)
        other, own = net.block(slot, None, sets=1, k=4), net.block(slot, None, sets=1, k=8)
        net.send(flat(own), [node])
        await until(lambda: slot in user.blocks and downstream.count(flat(own)[0]), 30)
        segment = next(it for it in segments(node) if mark_of(own.sets[0]) in it.read_bytes())
        while max(user.blocks) < slot + 30:
            await send_next(net, [node], 1, sets=1, k=2)
        # A start compares the blocks of earlier runs.
        await node.stop()
        disputed[slot] = segment, [flat(own)[0], flat(other)[0]]
        await node.start()
        if not await within(lambda: downstream.count(flat(other)[0]), 30):
            return None
        await send_next(net, [node], 1, sets=1, k=2)
        await until(lambda: any(map(downstream.count, flat(net.head))), 30)
        return downstream.count(flat(own)[0]) > 1

    leaders(net)
    downstream, (node, peer) = Downstream(net), net.members(2)
    node.flags |= dict(log_limit="4MiB", window_behind=8, forward_to=downstream.address)
    # The blocks that cause the trim must not push the proof out of this socket.
    downstream.hold(128 << 20)
    await Mock(peer, script).start()
    await net.start([node])
    # If the trim takes longer than the node waits, it asks no more, as it has no such block.
    for _ in range(4):
        if (has_repeat := await repeats()) is not None:
            return has_repeat
        net.say("the proof came too late")
    raise AssertionError("no proof was forwarded")


main(case)
