"""Under a wrong schedule, a member takes a stranger's block, and a power cut tears its last set.
A client with `gap_if_too_old` gets `lost`, after which a fill would ask History for that block.
The member is then restarted with the right schedule, and gets the true block from a peer.

Exit 1 if that `late` lacks `maybe_had`. control=1 tears nothing.
"""

import signal

from rigs.api import Stock
from rigs.basics import CONTROL, until, within
from rigs.blocks import Key, flat
from rigs.chains import chain, leaders, write_schedule
from rigs.cluster import Consumer, main
from rigs.disks import Drive
from rigs.torn_sets import tear


async def case(net):
    leaders(net)
    net.flags |= dict(log_limit="16MiB", window_behind=8)
    node, bystander, peer = net.members(3)
    slot, stranger = net.tip() + 30, Key("stranger")
    node.flags["schedule"] = bystander.flags["schedule"] = net.folder / "wrong.json"
    leader, net.leader[slot] = net.leader[slot], stranger
    write_schedule(net, node.flags["schedule"], 0, 4000)
    wrong = net.block(slot, None)
    net.leader[slot] = leader
    right = net.block(slot, None)
    with Drive(node, 100, write_us=30_000):
        await net.start(net.nodes)
        net.cut([node, bystander], [peer], "peer")
        await net.at(slot)
        user = Consumer(node, "--from-slot", slot)
        net.send(flat(right), [peer])
        await bystander.stop()
        net.send(wrong.sets[0].fragments + wrong.sets[1].fragments, [node])
        await until(lambda: sum(it["event"] == "range" for it in user.events) == 2, 30)
        await tear(node, wrong.sets[2])
        await net.at(slot + 12)
        # Two starters that reach only each other would wait for the peer.
        net.heal("peer")
        await net.start([bystander])
        net.cut([node, bystander], [peer], "peer")
        await net.start([node])
        client = Stock(node, slot, gap_if_too_old=True)
        chain(net, net.nodes)
        await until(lambda: any(it > slot + 14 for it in client.slots("block")), 30)
        await until(lambda: slot in client.slots("block" if CONTROL else "abandoned"), 30)
        client.close()
        await node.stop(signal.SIGTERM)
        node.flags.pop("schedule")
        net.heal("peer")
        await net.start([node])
        client = Stock(node, client.cursor, gap_if_too_old=True)
        assert await within(lambda: slot in client.slots("late"), 60), client.error
        client.close()
        net.say([it for it in client.events if it["slot"] == slot])
        return not any(it["is_doubted_late"] and it["slot"] == slot for it in client.events)


main(case)
