"""A member with a small log can't catch up while live blocks fill it twice. Then it can.
Exit 1 if a `tail` that called all the while gets an event twice, or lacks a live block. One without
a fill may be told that it lacks them, by `too_old` or a `gap`.
The control has a large log.
"""

import collections

from rigs.basics import CONTROL, opt, until, within
from rigs.chains import chain, leaders
from rigs.cluster import Consumer, main


async def case(net):
    leaders(net)
    net.flags = dict(owners=1, log_limit="256MiB", window_behind=opt("window", 0) or None)
    holder, node = nodes = net.members(2)
    node.flags = {} if CONTROL else dict(log_limit=opt("log", "16MiB"))
    await net.start(nodes)
    chain(net, nodes, sets=8, k=32)
    users = [Consumer(node, name="cursor"), Consumer(node, fill=True, name="fill")]
    movers = [Consumer(holder, name="moved"), Consumer(holder, fill=True, name="moved+fill")]
    await until(lambda: all(len(it.blocks) > 3 for it in users + movers), 10)
    await node.stop()
    await net.at(net.tip() + 20)
    if opt("cut", 0):
        net.cut([node], [holder])
    else:
        net.throttle([holder], "512kbit", "src")
    await node.start()
    first = net.tip() + 2
    for it in movers:
        await it.move(node)
    users += movers + [Consumer(node, "--from-slot", first, name="slot")]
    users += [Consumer(node, "--from-slot", first - 300, fill=True, name="slot+fill")]
    users += [Consumer(node, name="oldest")]
    await net.at(first + 80)
    net.say("ready:", await node.ready(), {it.name: len(it.blocks) for it in users})
    net.throttle([holder])
    net.heal()
    await until(node.ready, 40)
    last = net.tip() + 10
    await within(lambda: all(last in it.blocks or it.exits for it in users), 15)
    live, bad = {s for s in net.signed if first <= s <= last}, False
    for it in users:
        ends = collections.Counter(
            e["slot"] for e in it.events if e["event"] == "block" and not e.get("maybe_had")
        )
        twice = [s for s, n in ends.items() if n > 1]
        net.say(it.account(live), "twice:", twice, [e[3][-170:] for e in it.exits])
        may_lack = not it.fill and not CONTROL
        is_told = may_lack and any("no longer reaches back" in e[3] for e in it.exits)
        lacking = live - set(it.blocks) - (it.gaps() if may_lack else set())
        bad |= bool(twice or lacking and not is_told)
    return bad


main(case)
