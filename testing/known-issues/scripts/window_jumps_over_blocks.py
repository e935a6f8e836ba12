"""A member's host keeps the tip still for 25 slots, and then sets the true one. Shortly before, the
member restarts, and a peer that offers blocks of skipped slots keeps it catching up. Two other
members have every block.

Exit 1 if the member gives a `gap` for one of them. With control=1 nothing is withheld.
"""

from rigs.basics import CONTROL, until
from rigs.chains import leaders
from rigs.cluster import Consumer, main
from rigs.mock_peer import Mock, Whole, serve, sign


async def case(net):
    leaders(net)
    net.flags = dict(log_limit="64MiB", owners=1)
    node, liar, *peers = net.members(4)
    node.flags |= dict(window_behind=8, window_ahead=4)
    await net.start(peers)
    first = net.tip() + 2
    skipped = range(first - 10, first + 55, 3)
    bait = {} if CONTROL else {slot: Whole(net.leader[slot], slot, None, 1, 1) for slot in skipped}

    async def script(request, _):
        return serve(bait if request.kind == "Holdings" else {}, request)

    await Mock(liar, script).start()
    await node.start()
    user = Consumer(node, "--from-slot", first)
    for slot in range(first, first + 55):
        await net.at(slot)
        if slot == first + 28:
            net.say("ready at the jump:", await node.ready())
        if slot == first + 20:
            await node.stop()
            # Until its host has spoken, it would follow its peers to the true tip.
            net.cut([node], peers)
            await node.start()
            await node.set_tip(first + 2)
            net.heal()
        await node.set_tip(first + 2 if 2 < slot - first < 28 else slot)
        if slot not in skipped:
            net.send(sign(net, slot, sets=1, k=1).fragments(), peers)
    await until(lambda: set(net.signed) <= set(user.blocks) | user.gaps(), 40)
    named = sorted(user.gaps() & set(net.signed))
    net.say("blocks that a gap named:", named)
    return bool(named)


main(case)
