"""A leader signs two versions of a slot, and gives one to each side of a cut, or both to a node.
how=long_cut: the sides are cut apart while their hosts move on by 17,000 slots (control:
1,000), and all restart as the cut heals. how=closed: a lone node gets the second version after
the slot has left the window (control: inside it). how=wiped: all report the conflict; one is
then wiped after the slot has left the window, and its consumer starts from that slot (control:
inside the window). child=1 makes the chain build on one version.

Exit 1 if a consumer gets no `conflict` within 40 s.

Options: how=long_cut|closed|wiped
"""

import asyncio
import json
import signal

from rigs.basics import FIRST, SLOT_S, opt, sleep, within
from rigs.blocks import Block, Key
from rigs.chains import TINY, give_tip, host, send
from rigs.cluster import Node, User, main, short


async def case(net):
    how, is_control, keys = (
        opt("how", "long_cut"),
        opt("control", 0),
        [Key(str(n)) for n in range(3)],
    )
    net.flags = dict(log_limit="64MiB", window_behind=15, tip="host", owners=1)
    net.leader = {s: keys[s % 3] for s in range(19000)}
    (net.folder / "schedule.json").write_text(
        json.dumps(
            {
                "epoch": 0,
                "leaderScheduleEntries": [
                    {"slot": s, "leader": k.text} for s, k in net.leader.items()
                ],
            }
        )
    )
    nodes = [Node(net, "lone")] if how == "closed" else net.members(4)
    net.slot = slot = FIRST
    host(net, nodes)
    await net.start(nodes)
    await sleep(1)
    left, right = nodes[:2], nodes[2:]
    base = net.block(slot - 1, **TINY)
    send(net, base, nodes)
    tails = [User(n, "--from-slot", slot) for n in nodes]
    await sleep(1)
    rival, own = Block(net.leader[slot], slot, base, **TINY), net.block(slot, **TINY)
    if not opt("child", 0):
        net.head = base

    async def go_on(slots, step=1):
        for _ in range(slots):
            net.slot += step
            await give_tip(net, nodes)
            send(net, net.block(net.slot, **TINY), nodes)
            await sleep(SLOT_S)

    def has(tail):
        return any(e["event"] == "conflict" and e["slot"] == slot for e in tail.events)

    if how == "long_cut":
        net.cut(left, right)
        send(net, own, left)
        send(net, rival, right)
        await go_on(20)
        await go_on(10, 100 if is_control else 1700)
        await go_on(20)
    if how == "long_cut":
        await asyncio.gather(*(n.stop(signal.SIGTERM) for n in nodes * opt("restart", 1)))
        net.heal()
        await net.start(nodes * opt("restart", 1))
    else:
        send(net, own, nodes)
        await sleep(0.3)
        send(net, rival, nodes * (how == "wiped"))
        await go_on(2 if is_control else 40)
        send(net, rival, nodes)
        if how == "wiped":
            assert all(map(has, tails))
            await nodes[0].stop()
            nodes[0].wipe()
            await net.start(nodes[:1])
            tails = [User(nodes[0], "--from-slot", slot, fill=True)]
    asyncio.ensure_future(go_on(110))
    is_told = await within(lambda: all(map(has, tails)), 40)
    net.say(
        "each consumer's events for that slot:",
        [[e for e in short(t) if e[1] == slot] for t in tails],
    )
    return not is_told


main(case)
