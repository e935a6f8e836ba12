"""A block comes late, after its slot's `gap`. A trim later falls among its sets, and a subscriber
starts at the oldest slot.

Exit 1 if it gets `late` for a block that the node can't give.
control=1: it starts before that trim.
"""

from rigs.basics import CONTROL, sleep, until, within
from rigs.chains import chain, give, leaders
from rigs.cluster import Consumer, main, short


async def case(net):
    leaders(net)
    node, peer = nodes = net.members(2)
    net.flags |= dict(log_limit="16MiB", owners=1, window_behind=8)
    await net.start(nodes)
    first = Consumer(node)
    to = [node, peer]
    feeding = chain(net, to)
    await sleep(2)
    feeding.cancel()
    await node.stop()
    await give(net, missed := net.block(net.tip() + 1, sets=100), peer)
    await net.at(missed.slot + 1)
    await peer.stop()
    # Without its list the node does not wait for its peer, and so gives the gap.
    await node.start(peers=None)
    feeding = chain(net, to)
    assert await within(lambda: missed.slot in first.gaps(), 30), short(first)
    await node.stop()
    await net.start(nodes)
    assert await within(lambda: missed.slot in first.blocks, 40), short(first)
    feeding.cancel()

    async def fetch():
        return await node.command("fetch", missed.slot, missed.id)

    assert (await fetch())[0] == 0
    while not CONTROL and (await fetch())[0] == 0:
        await net.at(slot := max(net.tip(), net.head.slot) + 1)
        await give(net, net.block(slot, sets=20), *nodes)
        await sleep(0.2)
    user = Consumer(node, name="oldest")
    await until(lambda: net.head.slot in user.blocks, 10)
    await sleep(1)
    net.say(missed.slot, short(user, ("range", "block")))
    code, _, why = await fetch()
    net.say("fetch:", code, why)
    return missed.slot in user.blocks and code


main(case)
