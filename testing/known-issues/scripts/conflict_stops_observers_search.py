"""An observer's upstream is down for longer than the window, and comes back on a new disk.
Just then one leader signs two versions of a slot, and the chain goes on from the one that the
observer lacks.

Exit 1 if, 60 s after their `gap`, the observer's stream lacks older, honest blocks of the chain
that a fetch by id on that same observer gives. In the control the leader signs one version.
Options: window=25 patience=60 slots=20
"""

from rigs.basics import CONTROL, now, opt, until, within
from rigs.blocks import Block
from rigs.cluster import Consumer, main
from rigs.observers import Observer, keyed


async def case(net):
    window = opt("window", 25)
    small = dict(owners=1, log_limit="128MiB", window_behind=window)
    net.flags = small | dict(observers=4)
    upstream, *others = members = net.members(4)
    net.schedule(lambda slot: others[slot % 3].key)
    await net.start(members)
    node = Observer(net, "observer", upstream=keyed(upstream), **small)
    await net.start([node])
    tail = Consumer(node)
    net.lead(others, sets=1, k=4)
    await until(lambda: len(tail.blocks) > 10, 60)
    await upstream.stop()
    upstream.wipe()
    await net.at(net.tip() + window + opt("slots", 20))
    await net.start([upstream])
    owed = {slot for slot in net.signed if slot >= min(tail.blocks)}
    await until(lambda: max(tail.blocks) >= net.tip() - 1, 30)
    twice = net.tip() + 2
    if not CONTROL:
        rival = Block(net.leader[twice], twice, net.head, sets=1, k=4)
        net.send(rival.sets[0].fragments, [node])
        await until(lambda: twice in tail.blocks, 10)
    await until(lambda: owed <= set(tail.blocks) | tail.gaps(), 150)
    began = now()
    await within(lambda: owed <= set(tail.blocks), opt("patience", 60))
    net.say(tail.account(owed), f"after {now() - began:.0f} s")
    lacking = owed - set(tail.blocks)
    for slot in sorted(lacking)[:10]:
        assert (await node.command("fetch", slot, net.signed[slot].id))[0] == 0
    return lacking


main(case)
