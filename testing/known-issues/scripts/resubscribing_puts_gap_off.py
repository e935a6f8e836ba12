"""how=again: a consumer gets a block from one node, lacks its parent, and moves to a node that has
neither. That node's host keeps its root below the parent, and its tip just above. The consumer
subscribes anew every 4 s, and the window is 6 s. The control stays subscribed. how=one_leader:
a new node without a host gets blocks from only one of its leaders, and never a parent. The
control has two leaders.

Exit 1 if the parent has had no event after six windows.

Options: how=again|one_leader
"""

from rigs.basics import now, opt, sleep, until, within
from rigs.chains import TINY, host, leaders, send
from rigs.cluster import Node, User, main


async def case(net):
    net.flags = dict(log_limit="64MiB", window_behind=15)
    how = opt("how", "again")
    a, b = Node(net, "a", window_behind=150 if how == "again" else 15), Node(net, "b")
    leaders(net)
    await net.start([a, b])
    first, is_control = net.tip() - 4, opt("control", 0)
    tail = User(a, "--from-slot", first)

    def has_ended():
        return parent.slot in tail.gaps() | set(tail.abandoned()) | set(tail.blocks)

    if how == "again":
        await b.set_root(first)
        net.slot = first + 4
        host(net, [b])
        await sleep(7)
        base = net.block(first, **TINY)
        send(net, base, [a, b])
        parent = net.block(first + 1, **TINY)
        send(net, net.block(first + 2, **TINY), [a])
        await until(lambda: first + 2 in tail.blocks, 3)
        net.head = base
        send(net, net.block(first + 3, **TINY), [b])
        await tail.move(b)
        began = now()
        while now() < began + 36 and not await within(has_ended, 4):
            if not is_control:
                await tail.move(b)
    else:
        parent, began = net.block(first, **TINY), now()
        for slot in range(first + 1, first + 95):
            await net.at(slot)
            if slot % 3 in (0, is_control):
                send(net, net.block(slot, **TINY), [a])
            if has_ended():
                break
    net.say(
        f"after {now() - began:.0f} s and {len(tail.blocks)} blocks, the missing parent has ended:",
        has_ended(),
    )
    return not has_ended()


main(case)
