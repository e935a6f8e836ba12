"""A member's block has a torn set, and its peer has the leader's other version. That one replaces
it on a slow drive, while subscribers keep coming.

Exit 1 if one gets `late` for the torn block, or none for the other.
"""

from rigs.basics import sleep
from rigs.blocks import flat
from rigs.chains import chain, leaders
from rigs.cluster import main
from rigs.disks import Drive
from rigs.readers import Reader
from rigs.torn_sets import Forking, tear


async def case(net):
    leaders(net)
    net.flags |= dict(log_limit="16MiB", window_behind=8)
    node, peer = net.members(2)
    with Drive(node, 100, write_us=30_000):
        await net.start(net.nodes)
        net.cut([node], [peer])
        slot = net.tip() + 1
        own, other = (net.block(slot, None, rng=Forking(2)) for _ in range(2))
        net.send(flat(other), [peer])
        net.send(own.sets[0].fragments + own.sets[1].fragments, [node])
        await sleep(1)
        await tear(node, own.sets[2])
        await sleep(5)
        await node.start()
        chain(net, net.nodes)
        net.heal()
        users = []
        while not any(it.has(other) for it in users) and len(users) < 1000:
            users.append(Reader(node, "tail", "--from-slot", slot))
            # The node has only so many seats.
            for user in users[-21:-20]:
                user.stop()
            await sleep(0.02)
        wrong, right = (sum(it.has(block) for it in users) for block in (own, other))
        net.say(f"of {len(users)} subscribers, {wrong} got the torn block and {right} the other")
        return wrong or not right


main(case)
