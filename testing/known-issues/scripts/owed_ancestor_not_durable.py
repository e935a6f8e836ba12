"""A local follower lacks ancestors that have left the window, and have not yet ended in a `gap`.
Once it has their `block` events, the node's peers are killed.

Exit 1 if the node's log, which reaches further back and has room, lacks one of those blocks.
how=upstream: an observer's upstream comes back on a new disk. In the control it keeps its disk.
how=fork: a member is cut off for longer than the window, and the chain then builds on its blocks.
how=cut: the node itself is cut off for that long. In both controls the cut is short.
kills=3 kills the node meanwhile, and also fails on a `gap` for one of those blocks.
"""

from rigs.basics import CONTROL, opt, sleep, spans, until, within
from rigs.cluster import Consumer, main
from rigs.observers import Observer, keyed
from rigs.readers import Reader

KILLS = opt("kills", 0)


async def case(net):
    how, window = opt("how", "upstream"), opt("window", 25)
    small = dict(owners=1, log_limit="128MiB", window_behind=window)
    net.flags = small | dict(observers=4)
    away, *others = members = net.members(4)
    net.schedule(lambda slot: others[slot % 3].key)
    await net.start(members)
    node = others[0]
    if how == "upstream":
        node = Observer(net, "observer", upstream=keyed(away), **small)
        await net.start([node])
    follower = Reader(node, "follow", "--from-slot", net.tip())

    async def lead(count, at=others[1]):
        for _ in range(count):
            await net.at(slot := net.tip() + 1)
            block = net.block(slot, **dict(sets=8, k=32) if KILLS else dict(sets=1, k=4))
            assert await at.submit([it for one in block.sets for it in one.fragments])

    await lead(10)
    if how == "upstream":
        await away.stop()
        if not CONTROL:
            away.wipe()
        await lead(window + 20)
        await net.start([away])
    elif how == "cut":
        net.cut([node], [n for n in members if n is not node])
        await lead(3 if CONTROL else window + opt("beyond", 20))
        net.heal()
    else:
        net.cut([away], others)
        fork_point = net.head
        await lead(4, away)
        hidden, net.head = net.head, fork_point
        await lead(3 if CONTROL else window + 20)
        net.heal()
        net.head = hidden
    await lead(3)
    for kill in range(KILLS):
        # Each kill meets the fetching at another moment.
        await sleep(0.1 * (kill + 1))
        await node.stop()
        await net.start([node])
    await lead(KILLS)
    await until(lambda: all(map(follower.has, net.signed.values())), 60)
    if KILLS:
        tail = Consumer(node)
        await within(lambda: set(net.signed) <= set(tail.blocks), 30)
        if gaps := tail.gaps() & set(net.signed):
            net.say("the stream has a gap for", spans(gaps))
            return gaps
    for other in members:
        if other is not node:
            await other.stop()
    lacking = [s for s, it in net.signed.items() if (await node.command("fetch", s, it.id))[0]]
    net.say(f"the follower has all {len(net.signed)} blocks; the log lacks", spans(lacking))
    return lacking


main(case)
