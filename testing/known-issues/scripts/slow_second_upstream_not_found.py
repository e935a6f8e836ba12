"""`last` follows `middle`, which follows a node and an observer with a longer log. Only that
observer still has some old blocks. All are ready, but it is slow: how=rate limits it to `rate`, and
how=far puts it `delay` s away each way. `last` must not be told "not found".
In the control it is not slow.

Options: how=far rate=2mbit delay=0.15 sets=4 k=32
"""

import collections

from rigs.basics import CONTROL, opt, sleep
from rigs.chains import give, leaders
from rigs.cluster import main
from rigs.observers import Observer, afar, feed, keyed, lone_upstream


async def case(net):
    leaders(net, 4, 4)
    small = dict(window_behind=20, owners=1, log_limit="64MiB")
    source = lone_upstream(net, "source", **small)

    def observer(name, *upstream):
        node = Observer(net, name, upstream=list(upstream), observers=4, **small)
        node.flags["identity"] = node.key.write(node.folder / "key.json")
        return node

    keeper = observer("keeper", keyed(source))
    await net.start([source])
    await net.start([keeper])
    old = range(net.tip() + 3, net.tip() + 9)
    for slot in old:
        await net.at(slot)
        await give(net, net.block(slot, sets=opt("sets", 4), k=opt("k", 32)), source)
    await sleep(12)
    await source.stop()
    source.wipe()
    await net.start([source])
    feed(net, [source], sets=1, k=2)
    how, way = None if CONTROL else opt("how", "far"), keyed(keeper)
    if how == "far":
        way = f"{keeper.key.text}@{await afar(keeper, opt('delay', 0.15))}"
    middle = observer("middle", keyed(source), way)
    last = observer("last", keyed(middle))
    await net.start([middle])
    await net.start([last])
    if how == "rate":
        net.throttle([keeper], opt("rate", "2mbit"), "src")
    answers = {node: collections.Counter() for node in (last, middle)}
    for node, counts in answers.items():
        for slot in old:
            code, _, err = await node.command("fetch", slot, net.signed[slot].id)
            counts["given" if code == 0 else "not found" if "was found" in err else err] += 1
            await sleep(1.5)
    assert all([await node.ready() for node in net.nodes])
    net.say({node: dict(it) for node, it in answers.items()})
    assert answers[middle]["given"] == len(old)
    return answers[last]["not found"]


main(case)
