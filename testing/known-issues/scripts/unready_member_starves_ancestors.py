"""An observer's follower lacks two ancestors that nobody has. Another leader's blocks then name six
that a member holds, and the upstream does not. One member of four is waiting for its host's tip.

Exit 1 if those six take over `wait` seconds. In the control, that member is ready.
Options: vain=2 followers=1 sets=5 wait=10 hung=1 (it is paused instead) at=member
members=4 liar=1 (a mock that is always "catching up" takes its place)
"""

from rigs.basics import CONTROL, now, opt, until, within
from rigs.blocks import Block, flat
from rigs.chains import TINY, leaders, send
from rigs.cluster import Consumer, main
from rigs.mock_peer import CATCHING_UP, Mock, serve
from rigs.observers import Observer, keyed
from rigs.readers import Reader

REAL, VAIN = 6, opt("vain", 2)
SHAPE = dict(sets=opt("sets", 5), k=8)


async def stall(request, link):
    return CATCHING_UP if request.kind == "Chain" else serve({}, request)


async def case(net):
    *members, odd = net.members(opt("members", 4))
    upstream, holder, *rest = members
    keys, first = leaders(net, 1 + VAIN), net.tip() - 40
    net.schedule(lambda slot: keys[max(0, (slot - first) // 2 - REAL + 1) % len(keys)])
    net.flags = dict(observers=4, owners=1, log_limit="64MiB")
    await net.start(members)
    logs, children = [Consumer(n) for n in members], []
    net.cut([holder], [upstream, *rest])
    for n in range(REAL + VAIN):
        slot = first + 2 * n
        parent, rival = (Block(net.leader[slot], slot, None, **SHAPE) for _ in range(2))
        children.append(Block(net.leader[slot + 1], slot + 1, parent, **TINY))
        if n >= REAL:
            send(net, children[n], members)
            continue
        for node in members:
            assert await node.submit(flat(parent if node is holder else rival))
    await until(lambda: all(len(it.blocks) == REAL + VAIN for it in logs), 10)
    net.heal()

    def slots_with(reader, event):
        return {e["slot"] for e in reader.events if e["event"] == event}

    await until(lambda: all(len(slots_with(it, "conflict")) == REAL for it in logs), 40)
    if CONTROL or opt("hung", 0):
        await net.start([odd])
    elif opt("liar", 0):
        await Mock(odd, stall).start()
    else:
        assert await odd.start(tip="host")
    observer = Observer(net, "observer", upstream=keyed(upstream), **net.flags)
    await net.start([observer])
    if opt("hung", 0):
        odd.pause()
    node = upstream if opt("at", "") == "member" else observer
    users = [Reader(node, "follow", "--from-slot", first) for _ in range(opt("followers", 1))]
    vain = {it.parent.slot for it in children[REAL:]}
    await until(lambda: vain <= slots_with(users[0], "missing"), 10)
    for child in children[:REAL]:
        send(net, child, members)
    began, real = now(), [it.parent for it in children[:REAL]]
    have_come = await within(lambda: all(u.has(it) for u in users for it in real), opt("wait", 10))
    for user in users:
        ids = {it.id for it in real}
        blocks = [e for e in user.events if e["event"] == "block" and e["id"] in ids]
        came = [round(e["at"] - began, 1) for e in blocks]
        net.say(f"{len(came)} of {REAL} came, after", sorted(came), "s")
    return not have_come


main(case)
