"""An observer's upstream is down for longer than the window, and comes back on a new disk.

Exit 1 if, 40 s after their `gap`, the observer's stream lacks blocks of the chain that a fetch by
id on that same observer gives. In the control the upstream keeps its disk.
Options: window=25 patience=40
"""

from rigs.basics import CONTROL, opt, until, within
from rigs.cluster import Consumer, main
from rigs.commands import for_people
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
    if not CONTROL:
        upstream.wipe()
    await net.at(net.tip() + window + 20)
    await net.start([upstream])
    owed = {slot for slot in net.signed if slot >= min(tail.blocks)}
    await until(lambda: owed <= set(tail.blocks) | tail.gaps(), 150)
    await within(lambda: owed <= set(tail.blocks), opt("patience", 40))
    net.say(tail.account(owed))
    print(*(it for it in (await for_people(node, "status"))[1].splitlines() if "FAIL" in it))
    lacking = owed - set(tail.blocks)
    for slot in lacking:
        assert (await node.command("fetch", slot, net.signed[slot].id))[0] == 0
    return lacking


main(case)
